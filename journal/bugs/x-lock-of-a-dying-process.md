# A storage node did not start while its killed predecessor still had the lock

**How it showed.** Two tests failed in one run of CI, on 32 cores at a load of over 500. Each started a network just after killing it, and a node said "resource temporarily unavailable".

**Cause.** That is the store's lock being refused. The likely holder is the killed process, which keeps it until its last thread has ended.

**Fix.** A node waits up to 10 s for the lock, and then says that another process has the store open. Nobody else has tried to break this.

**Cost.** A second process on the same store is refused 10 s later.

**Test.** `TestAStoreOpensOnceADyingProcessHasLetGoOfIt`.
