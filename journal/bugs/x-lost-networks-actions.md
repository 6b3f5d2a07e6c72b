# A survivor brought back the lost network's retirements and acknowledgements

**How it showed.** A sensor was retired and an alarm acknowledged after a backup. The restored network listed the sensor's silence as a gap, until a storage node of the lost one returned. Then it answered `complete`, and the alarm was acknowledged.

**Cause.** Actions are in the office logs, which storage nodes hold. Nothing told the backup's records from the lost network's later ones, since both are of the earlier era.

**Fix.** When a control process first opens a backup's store, it writes in each office log how far that log went. An acknowledgement, clear or retirement of another era that lies beyond is withdrawn, like one by a revoked token.
The record is in the log, so replicas that start empty know it too. Notes, enrolments and alarms stay, since they hide nothing.

Dating the backup would have been simpler, but a wrong clock would then withdraw what the backup had.

**Cost.** An office record has one more field, and a control store the key `Era`. The action counts for a moment before it is withdrawn, and withdrawing a retirement also ends an earlier one of that sensor.
Networks that an earlier release restored have no such record, so there the actions still come back.

**Tests.** `TestASurvivorBringsNoActionThatHidesAnything`.

## In a subregion that is added again

**How it showed.** A model tester of the operator's tools grew the network after the backup, retired an added sensor, restored, and grew again. Once the survivor was back, the dead sensor's subregion was `complete`.

**Cause.** Only the backup's subregions have a record of how far their logs went, and without one nothing was withdrawn.

**Fix.** The revisions say which subregions the backup had. In any other, every such action of an earlier era is withdrawn.
Reading the fix showed the same hole in a shard that the backup has no store for, so the revision of a restore names those subregions too.

**Tests.** `TestASurvivorBringsNoRetirementToASubregionThatIsAddedAgain`, `TestASurvivorBringsNoRetirementToAShardThatTheBackupLacks` and `TestOnlyGrowthFromBeforeARestoreWasInItsBackup`.

## Of an earlier release

**How it showed.** The same tester retired a sensor under 0.2.0 after a backup, upgraded, and restored that backup. The survivors brought the retirement back, and with it a `complete`.

**Cause.** Only records that name who asked were judged, and 0.2.0 names nobody. A backup from before a process's first checkpoint also passed for an empty store, and got no record.

**Fix.** An action that names no era is of the first. A store that has any batch is the backup's.

**Test.** `TestASurvivorBringsNoActionOfAnEarlierRelease`.
