# A lost network's revocation took back the rows of another sensor

**How it showed.** A spare was added and revoked after a backup. The restored network grew otherwise, and gave that id to a sensor of a new subregion. A survivor then brought the revocation, and a replica with a new disk answered `complete` without that sensor's earlier rows. A model tester of the operator's tools found it, on real processes.

**Cause.** A process that has read further than a revocation adds its own positions, but did so only for the logs that the revocation names: those near the other sensor's home. The revocation's date also excused the new sensor's gaps from before anybody had heard of it.

**Fix.** The logs are those near the sensor's present home. If growth in a later era gave out the id, the date does not count, and the slots are excused as for a new revocation.

**Cost.** The new sensor stays revoked, since it has the same key as the captured one. The manual says so.

**Tests.** `TestARevocationThatNamesOtherLogsTakesNoRowBack`, `TestOnlyAnIDThatTheBackupLackedIsGivenOutAgain`.

**Still open.** If no disk that knows of the revocation survives, the new sensor is in service under the captured key. A model that audited the journal listed that again. It is the case of any revocation after the backup, except that the id now names another sensor.
Mixing the era into the keys of added sensors would end it. That changes how storage nodes, stamps and `import` derive keys, and has not been tried. `TestKnownIssueGrowthAfterARestoreGivesOutARevokedSensorsKey`.
