# A clear muted a later failure

**How it showed.** A node-down alarm was cleared, and the network was stopped and started. The node answered, died again 4 s later, and had no alarm. Nor did a second damaged store, if the first was cleared and then removed while its process was off. A model that tried to break the fixes found both, on real processes. No release had it.

**Cause.** To keep a returning replica from undoing a clear, every process took a cleared trouble for the same one until an End was recorded. But nobody records the end of a repair that no settled process sees.

**Fix.** A clear holds only at a process that has seen the trouble all along, or for a silence, which is known by its sensors. Any other process that finds the trouble asks again. So does a disk trouble of a storage node that has restarted, where 0.5.0 had the same gap. Recording the End sooner after a start was the other option. It cannot help when the repair and the relapse both come while the process is off.

**Cost.** As in 0.5.0, the restart of a control process opens a cleared alarm again if its trouble stands, even where a replica has watched throughout. To avoid that, replicas would have to tell each other since when they have seen each trouble.

**Tests.** `TestAClearHoldsWhereTheTroubleIsKnownToBeTheSame`, `TestAStorageNodesRestartEndsTheClearOfItsDiskTrouble`.
