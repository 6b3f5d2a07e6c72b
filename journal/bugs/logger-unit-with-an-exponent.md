# A logger's `m3 m-3` was read 100 times too low

**Found** by a model that followed public reports of like faults in other systems.

**Seen.** With `unit: percent`, 0.31 m3 m-3 was replayed as 0.31%. Written `m3/m3`, it was refused.

**Cause.** A unit with a negative exponent was not known, so it contradicted nothing.

**Fix.** Exponents are rewritten as quotients before a unit is looked up, for pressures too.

**Not taken.** Taking `v/v` for a fraction. It also stands beside `%`.

**Cost.** None.

**Test.** `TestAUnitIsNoticedHoweverItIsWritten`.

**Then.** A model that tried to break the fix found `L L-1`, `m^3 m^{-3}` and `m3m3`, which are now known too.
