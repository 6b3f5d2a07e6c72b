# A logger's -9999.9 and 9999 were read as measurements

**How it showed.** In a small unit, such as Pa, those codes come to a pressure that a sensor can measure, so they were neither gaps nor refused. A model tester noticed it.

**Cause.** The codes were a list of eight, all negative.

**Fix.** A code is three or more nines, with or without nines after the point, or 6999 or 7999. A negative one is always a gap. A positive one may be true, as 999.9 hPa is, so it stays if the measurement before or after it is within a tenth of it.

-99, -99.99, -888.8 and the like were still read. They may be true suctions, so they too stay only beside a measurement within a tenth of them. A positive 88.8 or 99.9 always stays, since it may be a flood.
A model tester of that fix had true values dropped from a steep ramp, and -99 read beside -9999. A value between its two neighbours now stays, and -99 is a code in any file.
The next had twelve hours of 999 read between 320 and 2,600 mm. A true value on a ramp stands alone, so the rows right beside it must both be measurements. The commonest codes, such as 9999, are gaps even there.

**Cost.** A true spike to exactly such a number becomes a gap. A positive code among true values that are near it cannot be told from them: list it under `missing`.

**Test.** `TestALoggersCodeIsAGapUnlessItsNeighboursBearItOut`.

**Still open,** as `TestKnownIssueALoggersCodeAmongValuesNearItIsRead` shows.
