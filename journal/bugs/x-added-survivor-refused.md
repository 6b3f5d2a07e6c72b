# A surviving machine that an earlier restore had added could not join

**How it showed.** A model tester of the fixes restored a backup, added a storage machine, lost everything else, and restored the same backup again. The machine was refused, and 31 of 31 confirmed readings stayed missing.

**Cause.** The fix of [L9](l09-practice-copy-takes-the-network.md) refuses a machine of another restore until it is given its restored share. The backup has no share for this one.

**Fix.** What admits a node is the restore's signed revision, and a node reads the `revisions.json` at the top of its directory. So the operator copies that file from the restored directory. The refusal and the runbook now say so.
It cannot be automatic, since the machine is just like one of a copy for practice.

**Cost.** One step in the runbook.

**Test.** `TestAMachineThatAnotherRestoreAddedJoinsWithTheRestoredRevisions`, on real processes.
