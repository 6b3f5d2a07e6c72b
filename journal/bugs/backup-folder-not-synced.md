# A backup's folder was not synced into its parent

Found by a model that read the code.

**How it showed.** It was never seen. A power cut just after `levee backup` could have left no backup, on a file system that does not order such writes. So could one after `levee actions --save`, or the kept answers of `levee salvage`.

**Cause.** Each synced its files and its own folder, but not the entry for that folder.

**Fix.** They sync each folder that they make into its parent, for a sync or two more.

**Test.** `TestANewDirectoryIsSyncedIntoItsParent`. No test cuts the power.
