# A failed measurement in a logger file was no gap if a status stood beside it

**How it showed.** A model tester of the clients had rows such as `2024-01-15 04:00,,ERR` dropped, so that the last value stood through outages of five hours.
It also found `Etc/GMT-1` in a comment read as UTC−1, and a last row torn to `92.1,2024-01-1` dated 1 January.

**Cause.** A row that fills a mostly empty column [was taken for another instrument's](../logger-layouts.md). An offset was sought before a zone's name. Only measurements were checked for tears.

**Fix.** Such a row is a gap if a measurement was due, and it has a status that no measurement has: anything in this instrument's own status column, or a word of failure in another. Failures can hide the step, so a word of failure in its own column,
in a row with no other number, is also a gap halfway between two rows. Any other row is dropped as before.
`Etc/GMT` names are read as names. A row that ends in a shorter time than the one before is refused if it alone goes back in time, or lacks its last digits and alone leaves a steady step.

**Cost.** A whole bare midnight that alone lies off the step must be written in full. A time that is torn to a later one on the step, or in a file with no steady step, has the bytes of a whole row, and is read: `TestKnownIssueATimeThatIsTornToAMidnightOnTheStepIsRead`.

**Tests.** `TestAnEmptyCellBesideAStatusIsAGap`, `TestOnlyItsOwnFailuresCutAGapInALoggersRecord`, `TestATimeIsReadRightOrRefused`, `TestATimeThatIsTornToALaterOneIsRefusedIfItLeavesTheStep`.

**Other options.** Taking every row of words for a failure would make a gap of each visit or event that a logger notes between its measurements.

**A failed try** took any words for a status, and any column with `err` in its name. A model tester of that fix had a second well, a pump's log, a rain gauge's flag and a visit each cut gaps into a sound record. It also missed `ERR` in a column that otherwise says `OK`.
