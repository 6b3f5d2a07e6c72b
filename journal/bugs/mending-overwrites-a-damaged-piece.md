# Mending overwrote the intact tables of a damaged piece

**Found** by a model that tried to break the fixes.

**Seen.** With `alarms.parquet` missing, mending after a restore replaced the only copy of a note.

**Cause.** A damaged piece was never set aside. Nor was one with gaps and no readings, though bands can be all that an outage leaves of a flood.

**Fix.** A piece is set aside if any of its tables with rows would change, labels apart, unless the new one is `complete`. A damaged file is kept as `NAME.damaged`. `levee verify` checks the tables that such a piece has, and names those that it lacks. Failing it would make every such export fail for good, and prove nothing, since a whole folder can be deleted from `superseded/` unseen.

**Cost.** More is kept. A file that cannot be read at all stops the mending until it is moved away.

**Test.** `TestMendingKeepsWhatIsLeftOfADamagedPiece`, `TestMendingKeepsBandsThatHaveSinceExpired`.
