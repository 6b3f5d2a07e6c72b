# Every replica that was left gave 503, though none knew better

**How it showed.** With three replicas, one of each shard dead and a wide outage in shard 1, both live replicas of shard 0 gave 503 to a query that had their own flood, and said `not-ready`. So did a process that came back alone, after its twin had raised an alarm for it and died. A model tester of [the earlier fix](x-replica-severed-from-a-shard.md) found both, on real processes.

Another found that a process which restarted behind a cut gave 200, so that a proxy never asked the twin that had the flood. Reading the rule showed that both replicas gave 503 if all control machines were cut apart, or if each lacked another shard.

**Cause.** The sign that a replica out of reach would do better was its `control-down` alarm. An alarm outlasts the process that raised it, is not raised again after a restart, and does not say which shards its author reaches.

**Fix.** A process gives 503 for a shard that it lacks only while a ready replica has just said that it reaches every shard of the answer that this process does, and more. No two replicas can say that of each other, and a dead one says nothing.
A replica that does not answer is asked by way of up to three storage nodes, once a second, and its reply counts for 3 s and two round trips. These *errands* bear a tag that no storage node can make, and a reply names the start and the moment that asked for it.

**Cost.** A new message between control processes and storage nodes, sent only while a shard and a replica are both out of reach. Older builds ignore it, so a process gives 200 there until its twin and its storage nodes are upgraded.
On real processes the 503 begins 8 to 12 s after a cut that drops packets, where it took 6 s. It lasts about 3 s beyond the twin's death. Where each replica lacks another shard, a proxy gets either answer, with its true label.

**Tests.** `TestUnderEveryFaultAProxyIsSentOnJustIfAReplicaWouldGiveMore` tries every set of cuts and deaths with two or three shards of two replicas, and two shards of three. `TestAProxyIsSentOnFromASeveredProcessOnlyWhileAReplicaRuns`,
`TestNoProxyIsSentOnToAReplicaThatIsCutFromTheShardToo`, `TestAStorageNodeCanNeitherForgeAReplicasReplyNorMakeAnOldOneCount`.

**Failed try.** Counting only an alarm raised since the process started cured the restart beside a dead twin, and caused the 200 behind a cut.

**Other options.** Any record that the twin has stored since the start would show that it ran, but a quiet twin stores none, and a dead one's records stay.
