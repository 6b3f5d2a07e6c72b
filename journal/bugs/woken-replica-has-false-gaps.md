# A woken replica gave a complete window false gaps

**Found by** the drills `retention`, with seed 66911, and `revocations`, with 66977.

**How it showed.** For a few seconds after a pause, a window that had been `complete` had silent gaps.

**Cause.** A query waits only for its own subregion's log. Every sensor of an unread log next door seemed silent.

**Fix.** After a pause, a part with a silent slot is `unavailable` until the logs that bear on it have been read. A node has 5 s to call and 15 s for its log, so that a captured one cannot prolong that.

**Cost.** A part with true gaps is `unavailable` for those seconds too.

**Tests.** `TestAWokenReplicaBlamesNoSensorsForALogThatItHasYetToRead`.
