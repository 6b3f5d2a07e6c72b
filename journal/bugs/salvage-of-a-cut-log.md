# `levee salvage` exited with 0 on a log that had lost its end

**Found** by a model that read the journal.

**Seen.** The last confirmed readings of such a store stayed behind, with no word.

**Cause.** A cut log reads like one that was never longer.

**Fix.** After each sync, the number of the last write goes into a small file, `SYNCED`. It is not synced, so it is never ahead of a whole log. Salvage, and a backup of stores that do not run, hold the log against it.

**Then.** A model that tried to break the fix found that one start overwrote the number. A start now leaves a mark, `CUT`, which salvage reports for good.

A store that 0.5.0 had open last has no such file, or an old one. There, salvage now exits with 3 if the log breaks off in a write, or is empty. Pebble's mark of an orderly end is of no use, since no process closes its store.

**Cost.** One write of 16 bytes to the page cache for each sync. A power cut in the middle of a write can give status 3, though nothing confirmed is lost.
Without a current `SYNCED`, a log that is cut exactly between two writes has the very bytes of one whose process was killed then, so nothing on that disk can show the loss.

**Tests.** `TestALogThatHasLostItsEndIsNoticed`, `TestALogOfAnEarlierReleaseThatIsCutInAWriteIsNoticed` and `TestSalvageSaysThatALogOf050HasLostItsEnd`.
