# `hosts apply` deleted a survivor's store that had never been read

**How it showed.** A model tester of the operator's tools moved a node after the backup, lost all but its new machine, and followed the restore runbook, which moved the node again. `levee hosts apply` exited with 0, and deleted the only copy of 152 confirmed readings.
If that node was the machine's first, the command exited with 3 for ever instead.

**Cause.** A move locks out every earlier certificate, so the survivor's node could not join. Its store then passed for one that a move had left behind, which goes once the node has three copies. But those were its namesake's.
And only a machine's first node was asked whether the machine had joined.

**Fix.** No command deletes or overwrites a store that outlived its network. If its node runs elsewhere, it is set aside in `lost-network`. That includes one which had joined, since it may not have handed over everything.
The command names each, and exits with 3 for one that never joined, with the step that brings its readings back. Any node that has joined speaks for its machine.

**What failed.** At first a folder was marked as `hosts apply` brought the restored share. A model tester of the fix read that a share which is copied by hand marks nothing. A folder is now known by its keys, which are from before the restore.

**Cost.** A step by hand, and the disk space until the operator deletes the folder. A survivor that is in no list is told nothing, so only the runbook names the step for it.

**Not chosen.** To let the old certificate in would let in a lost machine's thief. To take the store to the node unasked, or the node to the store, would let any captured machine choose what a node vouches for, or get its keys.

**Tests.** `TestASurvivorsStoreThatCannotJoinIsKeptAndHandedOver`, `TestASurvivorsStoreThatHasJoinedIsKeptToo` and `TestASurvivorsStoreIsKeptThoughItsShareWasCopiedByHand`, on real processes.
