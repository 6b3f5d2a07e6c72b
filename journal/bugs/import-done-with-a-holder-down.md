# An import exited with 0 while a holder was down

Found by a model that read the code.

**How it showed.** `levee import` said that every holder had proved the readings, though one was down and had none. The runbook then lets the surviving disk go.

**Cause.** It waited only for readings that were new. Those that the backup had too passed for stored, and just after a restore they are on control disks alone.

**Fix.** A subregion is pending until each holder is up, with its logs and segments.

**Cost.** An import waits for the refill, and exits with 3 if that takes over two minutes.

**Test.** `TestAnImportOfWhatTheBackupHadIsPendingWhileAHolderLacksThat`.
