# Empty replicas took a primary's new chain for a lost disk

**How it showed.** A model tester who checked the promises replaced both control disks while a backup was dead or lying. About one such subregion in eight stayed `unavailable` until that backup returned, since "a holder has lost its disk". None had.

**Cause.** An empty replica has nothing to hold a claim against but its own growing copy ([L5](l05-enrolment-lost-with-a-wipe.md)). It is far behind, so it asks the primary for a new chain. Pushed batches then ran ahead of the holders' last claims:
the first of the new chain before a reply had named that, or the last of the old one after.

**Fix.** A chain's id follows from that of the one before. The chain after the primary's named one is no evidence against any holder, and none that its present start has written is evidence against the primary.

**Cost.** None. A node that has lost its disk has started again, and lacks the chains of an earlier start.

**Test.** `TestAChangeOfChainIsNotTakenForALostDisk`.

**The fix was slow at first.** It hashed each chain for each batch, so a test with 300 starts took 270 s. Only a chain that the holder lacks is now looked at.
