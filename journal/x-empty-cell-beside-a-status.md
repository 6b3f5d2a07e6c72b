# A failed measurement in a logger file was no gap if a status stood beside it

**How it showed.** A model tester of the clients had rows such as `2024-01-15 04:00,,ERR` dropped, so that the last value stood through outages of five hours.
It also found `Etc/GMT-1` in a comment read as UTC−1, and a last row torn to `92.1,2024-01-1` dated 1 January.

**Cause.** A row that fills a mostly empty column [was taken for another instrument's](logger-layouts.md). An offset was sought before a zone's name. Only measurements were checked for tears.

**Fix.** If such a row has only words there, or the column is named like a status, it is a gap when a measurement was due or it lies halfway between two rows. Otherwise it tells of an event, and is dropped as before.
`Etc/GMT` names are read as names. A row that ends in a shorter time than the one before is refused if it alone goes back in time.

**Cost.** A note that happens to lie halfway between two measurements ends the first early. A time that is torn to a later one than the row before, as to a bare midnight, is what a whole row can be, and is read.

**Tests.** `TestAnEmptyCellBesideAStatusIsAGap`, `TestATimeIsReadRightOrRefused`.

**Other options.** Taking every row of words for a failure would make a gap of each visit or event that a logger notes between its measurements.
