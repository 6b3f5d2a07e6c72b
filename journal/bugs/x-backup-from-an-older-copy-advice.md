# A backup from an older copy on one machine was refused with the wrong advice

**How it showed.** After `levee grow` had added control processes, a backup from a copy of the directory from before was told to finish a growth that had ended. A model tester found it.

**Cause.** On one machine the ports are in no revision, so the copy's `cluster.json` stays short. That looks the same as a growth that broke off.

**Fix.** The refusal names both causes, and the directory to use.

**Cost.** None.

**Test.** `TestABackupFromAnOlderCopyOnOneMachineNamesTheDirectoryToUse`.
