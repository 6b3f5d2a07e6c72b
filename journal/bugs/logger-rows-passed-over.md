# A logger file's rows, units and zone were passed over

**How it showed.** A second header renamed the column, and the flood under it was dropped with status 0. Units above the names, or "Time zone: Eastern Standard Time", could contradict the scenario unnoticed.

**Cause.** What the reader did not understand was taken for a title, or for another instrument's table. An earlier fix guessed from the names whether a column had been renamed, and knew only of added units.

**Fix.** That guess is gone. A row with a time and a number is read or refused, unless it is commented out, the barometer's, or another site's in an RDB file. One such row alone, under no header of its own, may be a note.
A zone in words settles nothing, but must agree with the scenario, and an unknown one is refused.

**Cost.** A file that joins another instrument's table to the wanted one must be split. Three real files, and 82 variants of two of them and of a made-up one, read as before.

**Tests.** `TestNoDataIsPassedOver`, `TestUnitsAboveTheNamesCount`, `TestAZoneInWordsMustAgreeWithTheScenario`.
