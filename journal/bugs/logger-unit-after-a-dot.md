# A logger's `Pore.mbar` was read ten times too high

**Found** by a model that tried files as R and Windows software save them.

**Seen.** With `unit: kPa`, 310 under `Pore.mbar` was replayed as 310 kPa, though `Pore_mbar` was refused. A column's name in Windows-1252 gave "no column", beside a list that seemed to have it.

**Cause.** Names were split only at spaces, brackets, commas and underscores. And a refusal said what had failed last, not why.

**Fix.** A name in which no unit is found is split again, at every sign and between glued words. That also finds `Level..ft.`, `Pore-mbar`, `PoreMbar`, `PZ_3_mbar`, `Pore..kg.cm2.`, and the zone in `Time.EST`. Such a unit can only refuse a file. Otherwise `P.kPa.h` would vouch for a rate.
A refusal that quotes an unreadable character names the encoding, and so does one of a workbook or of UTF-16 with no mark. `Unit: kg/cm²` in Windows-1252 had been passed over in silence. Names that differ only in spaces or in how an accent is stored now match.
An empty file, a header with no rows, a wrong `time_column`, a lone column number and a unit in a cell each have their own words.

**Not taken.** Guessing the encoding: the same byte is another letter in each of them.

**Cost.** A name such as `SandBar` is refused until `scale: 1` is set. A network that replays a file already is spared the new refusals.

**Tests.** `names_test.go` in `world/logfile`.
