# An export that 0.5.0 finished never verified

**Found** by a model tester.

**Seen.** An export that this release began and 0.5.0 finished failed `levee verify`, and still did after a mend by this release.

**Cause.** 0.5.0 knows no export id, so it writes the pieces that it finds without theirs, and their signatures no longer fit. A mend checked only each piece's files.

**Fix.** A piece whose signature does not fit counts as damaged, and is fetched again. If it is set aside, its files get the ending `.unsigned`, which `levee verify` lists as not checked.

**Cost.** The id cannot be recovered. The mended export has none, like one of 0.5.0, and rows that have expired meanwhile stay unsigned.

**Tests.** `TestMendingFetchesAgainACompletePieceThatHasLostItsID` and `TestMendingPutsRightAnExportThatAnEarlierReleaseFinished`.
