# A leftover copy that had filled the disk kept a control process from starting

**Found by** a model that read the code while it tested storage.

**How it showed.** In a test whose disk is full for as long as the copy lies there, the store could not be opened.

**Cause.** A process that is killed while it copies a twin's store leaves that copy behind. The next start deleted it only after it had opened its store, which takes room.

**Fix.** Opening a store first deletes such copies, under the store's lock.

**Test.** `TestALeftoverCopyThatHasFilledTheDiskDoesNotKeepTheStoreShut`.
