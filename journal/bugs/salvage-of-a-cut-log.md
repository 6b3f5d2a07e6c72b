# `levee salvage` exited with 0 on a log that had lost its end

**Found** by a model that read the journal.

**Seen.** The last confirmed readings of such a store stayed behind, with no word.

**Cause.** A cut log reads like one that was never longer.

**Fix.** After each sync, the number of the last write goes into a small file, `SYNCED`. It is not synced, so it is never ahead of a whole log. Salvage, and a backup of stores that do not run, hold the log against it.

**Then.** A model that tried to break the fix found that one start overwrote the number. A start now leaves a mark, `CUT`, which salvage reports for good.

**Cost.** One write of 16 bytes to the page cache for each sync. If the same fault takes that file back too, or an earlier release last had the store open, nothing shows the loss.

**Test.** `TestALogThatHasLostItsEndIsNoticed`.
