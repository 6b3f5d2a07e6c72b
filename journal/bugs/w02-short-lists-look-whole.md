# W2: lists that lacked actions and alarms claimed to be whole

**How it showed.** Just after an outage, a replica with a new disk listed no actions and no danger alarm, with nothing in `unreachable`. So did another shard's list, relayed from a replica that was cut off.

**Cause.** One reply from any holder, or any word from a peer, ended the doubt for good, before a record had been read. Two empty replicas vouched for each other. The relay dropped what doubt there was.

**Fix.** Doubt is worked out for each list, before its records are read. Records are whole if all the holders have been read since they were last away, or if every replica has the same log and one of them has been compared.
Most of the holders will do for a process that has not been away, or together with all the replicas. A holder or replica with more revisions does not count, since those have entries in the operator log. Replicas tell each other a digest of each office log once a second.
The doubt travels with a relayed list, which marks the reply as degraded so that the other replica is tried.

**A failed try.** At first a replica that resumed after a pause took the old words in its sockets for a comparison. A word now counts only if it echoes something sent since.

**Cost.** About 12 bytes a subregion and second between replicas. Lists name more in `unreachable`: when a replica starts while its twin and a holder are down, and in an outage while the twin is down or both have started again.

**Tests.** `TestRecordsAreInDoubtUntilTheyHaveBeenRead`, `TestTwoEmptyReplicasDoNotVouchForEachOther`, `TestAReplicaThatIsCutOffDoubtsRecordsThatItHadRead`, `TestAReplicaThatResumesTakesNoOldWordForAComparison` and `TestAListThatIsRelayedFromACutOffReplicaSaysSo`.

**An independent try** at partitions found a short list that claimed to be whole. One replica and one holder confirmed an action, and the other replica took the two other holders for enough. Most of the holders now do only while every replica is heard: `TestAReplicaDoubtsItsRecordsWhileItsTwinMayBeWithAHolder`.
So lists name a subregion in `unreachable` while a replica and one of its holders are both down. `TestAReplicaThatIsCutOffDoubtsRecordsThatItHadRead` had demanded no doubt in that very state. It now demands doubt there, and none with all the holders, or with the twin and most of them.

**Two control disks.** Reading that fix showed that two control processes which are cut off from storage can confirm an action that a third, with all the holders, did not doubt. There were three more ways to the same list.

| The two disks | Now |
|---|---|
| Two replicas of three or more | The holders stand in for only one replica that cannot be compared |
| Two replicas, of which one then lost its disk, or went back to an earlier copy | They stand in for none while a replica on a new or copied disk has yet to meet the others: see below |
| A replica and a process of the next shard | Only a replica's disk confirms a record |
| Processes of two shards, for a revision | The operator log names both shards' subregions while a process of each is down, where shards have no replicas. Elsewhere they confirm nothing: see [why](one-site-spoiled-the-log.md) |

Two that are cut off look like two that are down, so that is the cost: lists name a shard's subregions while two of its replicas are down. That lasts until one returns, or is replaced or removed. `levee alarms` and `levee actions` then exit with 1, and `levee backup` with 3.
Answers are not affected.
Tests: `TestAReplicaDoubtsItsRecordsWhileTwoOthersMayBeTogether`, `TestAnotherShardsDiskDoesNotConfirmARecord` and `TestTheOperatorLogIsInDoubtOnlyWhileTwoThatCanConfirmARevisionAreSilent`.

**A fix that was undone.** For the second row, a replica doubted its lists from its start until it had met every other. An older disk looks just like a restart, so after any power cut that one control machine did not come back from,
`levee alarms` and `levee actions` exited with 1, and no backup could exit with 0. That breaks the promise that any one control process may fail, and it stopped the cases that had first shown this bug and L13.

**The second row, again.** A restart and a copy differ outside the store: no program can copy a file's change time. So a store has an empty file whose change time is its *origin*. A log whose change time is later than its date shows a tool that put back only what differed.
A replica stores its origin once it has met all the others, and until then tells them that it has not. A restart on its own disk costs nothing.

The cost is that lists name a shard's subregions while one replica is down and another has been wiped, rebuilt, moved or restored since they last met. That is two failures, and nothing that is left can tell whether the two had confirmed something alone.
A store of an earlier release counts as a copy until its first meeting, and so does one whose files have had their owner or mode changed. Each word about an office log has one more byte.
Tests: `TestAReplicaThatLostItsDiskDoesNotStandInForOneThatIsAway`, `TestAReplicaThatStartsWithoutItsTwinGivesWholeLists` and `TestOnlyACopyOfAStoreHasAnotherOrigin`.

The fourth row had the same hole, found by reading this fix. So a process on such a disk also says so, in the header `Levee-Refilled` of `/readyz`, until it has had every other's revisions.
Beside a silent process of another shard it counts as silent, at the cost of a marked operator log: `TestTheOperatorLogIsInDoubtWhileOneProcessIsSilentAndAnotherShardsHasANewDisk`.

A model tester of these fixes found three more holes, on real processes. A backup exited with 0 in the fourth row's state. A process that was not ready sent no header, and so passed for one that had kept its disk. And a former store that was put back kept its origin.
The backup now has the log's rule, and only a process's own word shows that it has kept its disk: `TestAProcessThatIsNotReadyMayHaveANewDisk`. A file beside the store names the last origin, so a former store gets a new one, unless that file goes back with it.

**No fix is possible** for a snapshot of a whole volume, which keeps change times. In one history both replicas lose power at some moment, and one comes back. In the other they are cut off from storage at that moment and confirm an action; one then dies, and the other goes back to a snapshot of that moment.
Every disk that can be read is the same in both, so a mark on a storage node would not help either. The list must be whole in the first, since any one process may fail, and two control disks must do in the second.
Storage could show that an older snapshot is old, if every node recorded when it last heard of each replica. That was not built: followers do not talk to nodes, and the case above would stay. `TestKnownIssueAListLacksWhatASnapshotOfAVolumeHasTakenBack`.

**One control disk and one holder.** A model tester of the fixes confirmed an action on one replica and one holder, and then wiped the replica while that holder was down. The replicas and the two other holders were taken for enough. A twin that had been cut off vouched for the list too, on a comparison from before the cut.
The replicas now stand in for a holder only if each has had the records whole since its start, or one had them whole within the last 3 s and has not been away.
The cost is that lists name a holder's subregions while it is down, if a replica has started since it was last read. A restart of under 3 s beside a twin that has kept up does not count. Each word about an office log has one more byte.
Refusing to confirm on one holder would also do, but then no alarm could be acknowledged in such an outage.
Test: `TestAReplicaThatLostItsDiskDoesNotStandInForAHolderThatIsAway`.
