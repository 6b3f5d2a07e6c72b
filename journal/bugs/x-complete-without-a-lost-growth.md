# A survivor made a window `complete` without the sensors that its network had added

**How it showed.** A network grew after its backup, was lost, and was restored. Once a survivor had joined, a window from after the growth was `complete`, with 48 of its 62 stored readings. A model tester of the operator's tools found it, on real processes, for added spares and for an added subregion.

**Cause.** The lost network's growth is void, so the restored plan owes no slot for those sensors. The survivor filled every slot that is owed.

**A failed try.** At first a survivor's void growth said where and when a part could not be `complete`. The next model tester had a survivor that was cut off during the growth, and one whose store came without its revisions. Both filled the window, and knew of no growth. A spare that was only enrolled would have been missed in the same way.

**Fix.** From the backup until the restore, a part that would be `complete` is `unavailable`, with its rows and that reason. The backup is dated by the control process as it begins, and the restore [by the restored network](x-restore-under-a-wrong-clock.md).
After an earlier release's restore there is no such date, so only a growth that a survivor brings counts there.

**Not chosen.** To take the readings back would need two rosters for one id, since the restored network gives those ids out again. To make every such part `unavailable` would take away the label of "the last ten minutes" after a restore, which has the outage's gaps anyway.

**Cost.** Those windows are never `complete`, even if every node has survived and nothing had changed. One record in each office log for each restore, and an optional field in a proof.
A first date, from the store's last sign of life, was up to 5 s late, which the check of the promises showed. A backup of an earlier release has no date, and goes by its newest readings. That was a sixth of a period late, as the last tester showed, and is now at most 2 s late, and a spare that was enrolled and first measured within that time is not covered.

A further model tester found that first date in the future after fast clocks, which is mended with it. The same tester had windows from before a backup turn `unavailable`: by the records of a mistaken restore that a survivor brought, and by the date of an old backup whose sensors were mostly dead.
Only the eras that the network has come through now count, and an old backup goes by its liveliest subregion. A subregion that the backup has no store for is in doubt from the start.

**No fix is possible** in a network that an earlier release restored, if no survivor brings the growth. Nothing records when its backup was made, and the disks are those of a network that never grew. Only to call no window before such a restore `complete` would cover it, which would take the label from all its history.

**Tests.** `TestAnotherRestoresBackupCastsNoDoubtOnWhatThisOneHas`, `TestABackupWithNoDateIsNotTakenForLaterThanItsNewestReading`, `TestABackupWithNoDateGoesByTheSubregionsThatLive`, `TestKnownIssueAfterAnEarlierReleasesRestoreASurvivorCanCompleteAWindowThatLacksAddedSensors`, `TestAWindowInWhichALostNetworkHadMoreSensorsIsNeverComplete`, `TestASurvivorsGrowthTellsOfThoseSensorsAfterAnEarlierReleasesRestore`.
Two older tests had demanded any label but `unavailable` of a window with such sensors, and so had accepted the wrong `complete`. They now accept only gaps or this reason.

**Later.** Since `ad9693ab` a survivor never joins, and only its readings are imported. The expected failure named here went with that change.
