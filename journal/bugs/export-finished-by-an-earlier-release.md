# An export that 0.5.0 finished never verified

**Found** by a model tester.

**Seen.** An export that this release began and 0.5.0 finished failed `levee verify`, and still did after a mend by this release.

**Cause.** 0.5.0 knows no export id, so it writes the pieces that it finds without theirs, and their signatures no longer fit. A mend checked only each piece's files.

**Fix.** A piece whose signature does not fit is fetched again. If it is set aside, its files get the ending `.unsigned`, which `levee verify` lists as not checked.

**Cost.** The id cannot be recovered. The mended export has none, like one of 0.5.0, and rows that have expired meanwhile stay unsigned.

**Tests.** `TestMendingFetchesAgainACompletePieceThatHasLostItsID` and `TestMendingPutsRightAnExportThatAnEarlierReleaseFinished`.

**Once the window had expired,** a mend exited with 1 for good and called the intact files damaged, as a model that tested the fix found. A signature that does not fit is now told apart from damage: such a piece is set aside even for a worse one, and the mend goes on. The cost is that a mend in an outage moves its rows to `superseded/` too, until a later one fetches them again. `TestMendingKeepsTheExpiredReadingsOfAPieceThatHasLostItsID`.
