# A lock was still held after it had been closed

**How it showed.** CI failed once: the second of two changes of the machines in one test process was told that the first was still running.

**Cause.** The likely one, since it did not repeat: another test was starting a program just then. A child has copies of its parent's files until it runs its program, and closing one copy frees no lock.

**Fix.** The lock is released before its file is closed.

**Cost.** None.

**Test.** `TestALockIsFreeOnceClosedThoughAChildStillHasItsFile`.
