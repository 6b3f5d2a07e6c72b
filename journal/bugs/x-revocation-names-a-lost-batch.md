# A revoked sensor's rows hung on one batch that no backup had

**How it showed.** A model tester suspected it by reading, and a test confirmed it. A revocation named a batch that only the primary and the control process had. Both lost their disks.
The rebuilt process then had the sensor's acknowledged readings of that whole chain as silent gaps, and would have sealed it so. The answer was not `complete`, since those slots are owed.

**Cause.** A claim counts only in a batch that leads by hashes to a named one, and only the tips were named.

**Fix.** The order also names the batch at which each holder stood, just after all had been read. A reading that had been acknowledged is at or before a backup's.
A restore did not have the bug: a process that learns of a revocation adds its own positions.

**A row that reaches a backup later.** Reading that fix gave a lead, and a test confirmed it. A row that no backup had at the order could reach one afterwards, and be acknowledged, while the newest batch never did. It then became a gap in the same way.
So the order also names each batch that tells of the sensor and that no backup has yet. So does a replica that adds what it has shown. The bound is 256 batches in a log, among its last 4,096, since a captured primary can make any number.

**Not done.** Taking whatever the holders have, once the named batch seems lost, would let a captured primary fill the numbers before it with a revoked sensor's claims.

**Cost.** Up to three more heads for each chain that is being written, and those of such batches, in a revision that is kept for good. No format changes.

**Tests.** `TestARevokedSensorsRowsOutliveTheLastBatchThatItsRevocationNames`, `TestARowThatReachesABackupAfterItsSensorsRevocationOutlivesTheNewestBatch`, and `TestARevokedSensorsRowsInABackupReachAnEmptyProcess` for a restore.
