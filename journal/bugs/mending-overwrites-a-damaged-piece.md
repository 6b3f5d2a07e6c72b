# Mending overwrote the intact tables of a damaged piece

**Found** by a model that tried to break the fixes.

**Seen.** With `alarms.parquet` missing, mending after a restore replaced the only copy of a note.

**Cause.** A damaged piece is never set aside.

**Open.** No fix has been tried, and the suite has no test.
