# A list lacked a confirmed note, and passed for whole

**Found by** a model that tested the control center under faults, with three sites. A model that checked a record against the promises showed it with two.

**How it showed.** Two replicas were cut apart, and both reached storage. A note was confirmed at one. For up to 0.74 s the other's operator log lacked it, with no mark: 23 of 24 notes.
Other shards' lists did the same when the replica that they asked had just been cut off.

**Cause.** A query rests on probes sent after it arrived. A list went by the latest comparison, which may be 3 s old. It did wait for a word about the time, but any server's would do, and that said nothing of records.

**Fix.** Every reply without a label now waits for a `control.Look`. The question about the time carries a digest of the records, and so does its answer. If every replica shows the same logs, that is all.
If one is silent or differs, the holders are probed. A subregion with neither kind of evidence is named in `unreachable`. Another shard's list gets those subregions with the records, so it needs no header of that reply.

**Not chosen.** Marking every list while a replica is silent would have made one dead replica fail every command. Always probing storage would have put each console's poll on the paid links.

**Cost.** With all replicas well, a digest at each end of a message that was sent anyway. With one out, a list waits a round trip to storage, and shares the probes of queries.
The two messages between replicas have changed.

**Tests.** `TestAListHasWhatAReplicaBeyondACutHasJustConfirmed` and `TestAListNamesAShardWhoseOnlyReplicaHasJustBeenCutOff`.

**A later lead was no bug.** A model that tested control sites saw no mark on a process's lists for 8 to 9 s after a cut from another shard. That is the wait for `Levee-Degraded`, which only sends clients to the twin, and comes once the twin has reached that shard 6 s after the loss. The mark that a list is short is `unreachable`.
On real processes, with two shards cut apart by dropped or reset packets, alarms, actions, sensors and maintenance named the other shard's subregions from the first request on, in 4 runs of 4. In the two runs that added tokens beyond the cut, no list lacked a confirmed one.
