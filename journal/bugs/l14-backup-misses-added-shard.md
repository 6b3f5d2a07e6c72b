# L14: a backup from an older copy of the authority lacked whole shards

**How it showed.** After a growth that added shards, a backup from a copy of the directory that predated it exited with 0, and so did its restore. The added shards' readings were gone, and their sensors stayed off.

**Cause.** Shards were counted before the plan was learnt. The count of steps of growth whose sensors have keys is in no revision, so the older copy never learnt it.

**Fix.** The command learns the plan first, and fails if the control processes differ at its end. A restore keys every step of growth, since all of its control processes start under that plan.
A backup that already lacks a shard is restored as far as it goes, since it may be all that is left: the command names the subregions and exits with 3.

**Cost.** One more request for each backup.

**Tests.** `TestABackupFromADirectoryThatMissedAGrowthHasTheAddedShard`, `TestARestoreSaysWhichShardsItsBackupLacks`.

**An independent try** did the same on one machine, where a restore copied the processes' keys as the directory had them. Backup and restore exited with 0, and a rekeyed and an added node stayed down. A backup in the middle of a growth lacked keys likewise.
A restore now makes every process's keys anew there too: `TestARestoreOnOneMachineGivesEveryProcessItsPresentKeys`.
