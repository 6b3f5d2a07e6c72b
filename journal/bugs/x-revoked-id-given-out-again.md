# A lost network's revocation took back the rows of another sensor

**How it showed.** A spare was added and revoked after a backup. The restored network grew otherwise, and gave that id to a sensor of a new subregion. A survivor then brought the revocation, and a replica with a new disk answered `complete` without that sensor's earlier rows. A model tester of the operator's tools found it, on real processes.

**Cause.** A process that has read further than a revocation adds its own positions, but did so only for the logs that the revocation names: those near the other sensor's home. The revocation's date also excused the new sensor's gaps from before anybody had heard of it.

**Fix.** The logs are those near the sensor's present home. If growth in a later era gave out the id, the date does not count, and the slots are excused as for a new revocation.

**Cost.** The new sensor stays revoked, since it has the same key as the captured one. The manual says so.

**Tests.** `TestARevocationThatNamesOtherLogsTakesNoRowBack`, `TestOnlyAnIDThatTheBackupLackedIsGivenOutAgain`.

**Still open.** If no disk that knows of the revocation survives, the new sensor is in service under the captured key. A model that audited the journal listed that again. It is the case of any revocation after the backup, except that the id now names another sensor.
With no such disk, the restored network's files are the same whether that sensor was captured or not. So it can only refuse the old keys of every added sensor, by mixing the era into them, or of none.
The first was judged from the code, and not built. It would lock out the honest sensors that were added with it and are still in the field, and after going back 0.5.0 would derive the old keys, and refuse every reading of the new sensors. `TestKnownIssueGrowthAfterARestoreGivesOutARevokedSensorsKey`.
