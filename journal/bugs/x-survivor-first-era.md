# A survivor kept the lost horizons in a network that an earlier release had restored

**How it showed.** A model tester of the fixes restored with 0.3.0 to undo a mistaken `retention`, upgraded, and started a storage machine of the lost network. Its subregion stayed `unavailable`.
Once both control disks had been replaced, the restored readings were missing, and in three runs of four most stayed so.

**Cause.** The fix of [L10](l10-lost-era-horizon.md) noted the node's era in its store, without a sync. The node heard of the restore and ended before anything synced, so the next start took it for a member of the restored network.
With its restored share it knew the new era from its first start. The tests' disks kept what had not been synced.

**Fix.** Before a storage process opens its revisions for the first time, it writes their era to the file `first-era`, and syncs that. A node whose first era is before the present one drops every horizon that names none.

A survivor that the earlier release has already let in has the new era in its revisions. So its leader sends a horizon without an era back as `Void` if neither the leader nor any other holder has expired as much. The node then restarts and joins as a survivor.
A wrong guess deletes nothing: the others have all that the node takes out of its logs, or it logs that again.

**Cost.** One small file for each storage node, and one more kind of message.

**Tests.** `TestASurvivorBringsNoHorizonIntoANetworkThatAnEarlierReleaseRestored`, `TestASurvivorThatAnEarlierReleaseLetInIsRidOfTheLostNetworksHorizons`, `TestANodesFirstEraOutlastsItsLearningOfARestore`. Every start in the restore tests now loses what was not synced.

**Not enough.** A sync of the store misses the node that is given its restored share.

## With every replica empty

**How it showed.** Reading the fix showed it. If all of a shard's control disks were empty when a survivor that the earlier release had let in returned, they took its horizon, and hid the restored readings. None can undo a horizon.

**Fix.** A replica that is filling takes a horizon without an era only if the holders bear it out: most have expired at least as much, or every other has replied and has nothing of those chains. The second lets one holder refill a network.
Survivors can be most of the holders. So it also takes none from a holder that has expired what every retention of this network would still keep. Once filled, it sends such holders `Void`.

**Cost.** In a network that 0.3.0 restored, replicas that are all empty need two of a subregion's three holders to read the chains from before the upgrade. The subregion is `unavailable` until then.
Two neighbouring survivors whose horizons only sealed still pass for the network's own. They bring the segments that stand in for those batches.

**Tests.** `TestEmptyReplicasObeyNoSurvivorThatAnEarlierReleaseLetIn`, `TestEmptyReplicasFillWithOneHolderDeadInANetworkThatAnEarlierReleaseRestored`.
