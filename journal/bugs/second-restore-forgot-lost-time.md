# A second restore forgot the time that the first had lost

**What went wrong.** A backup that is made while a shard is dead may have no store for it. After its restore, no earlier window of that shard may be `complete`, since nothing knows which sensors it had.
Once that network was backed up and restored in turn, such windows became `complete` wherever a neighbour's copy or an import had filled the plan's slots. In a test, that hid an added sensor's flood.

**Why.** Such a shard has no record of a backup's date, so it goes by what the revisions say that the backup lacked. They said so only for the latest restore.

**The fix.** They say it for each restore. The test is `TestTimeThatABackupLackedStaysLostAfterAnotherRestore`.
