# Mending an export destroyed rows that only it had

**Found** by a model that tried to break the fixes to exports.

**Seen.** After a restore, `levee export --out` replaced a flood's alarm and a note by empty tables, with status 0. With another shard out than before, it deleted 4,684 readings. With a far node out, it kept old alarms and passed over a late danger. The first and last came with [that day's fix](mended-export-lacked-the-danger.md).

**Cause.** Counts of rows stood for their content, and a piece was set aside only on expiry. Records of a time that a restore had lost were signed as whole.

**Fix.** A replaced piece is set aside unless the new one is the same or `complete`. Records of a lost time are marked as lacking. More records always replace fewer.

**Cost.** A mended export can hold much of its data twice, until `superseded/` is deleted.

**Test.** `TestMendingDestroysNoRow`, `TestMendingTakesNewRecordsAndDestroysNoOldOnes`.
