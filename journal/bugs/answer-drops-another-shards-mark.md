# An answer drops the mark of another shard's reply

**Found by** a model that played [poor sites](poor-site-blames-sound-nodes.md) with six small shards.

**How it shows.** In one run, three whole-levee answers at a site that was 600 ms slow had a healthy part `unavailable`, with no `Levee-Degraded`. The label is true, but a client stays where another replica has more.

**Cause.** A process keeps another shard's marked reply if it gets no better one, and marks its own answer only if it reaches none of that shard's replicas. A test shows that. That it explains those three answers is from reading.

A model that checked a record of requests found its kind in a woken replica, whose new reason was missing from the list of those that are marked.

**Fix.** After an absence every reason is marked, unless it is known to be about the node or the window. A reason that is about one replica is marked always, from any shard. So is another shard's `unavailable` part while only some of its replicas answer.

**Rejected.** To pass every mark on would have each client ask four processes for all of a tower outage.

**Cost.** While a node and a replica of its shard are both dead, clients of other shards ask elsewhere in vain.

**Streams, and the first seconds.** That rule waited until the other replica had been found silent, and did not suit a stream, which would have moved for as long as a node and a replica were both dead.
The call itself now tells: a marked reply that stood because another replica gave none marks that shard's `unavailable` parts, in answers and labels alike, as for a shard that is out of reach. An outage that both replicas see marks nothing.
The mark can outlast its cause by twice the patience for a shard. While a shard has a dead replica and has lost most of its nodes, other shards' streams try their twins every 5 s.

**Tests.** `TestAnAnswerKeepsTheMarkOfAnotherShardsOnlyReplicaInReach`, `TestAReplicasOwnReasonIsMarkedInAnyShard`, `TestAnotherShardsMarkIsKeptBeforeItsOtherReplicaIsFoundSilent`, `TestAStreamKeepsTheMarkOfAnotherShardsOnlyReplicaInReach`, `TestAnOutageThatBothReplicasOfAnotherShardSeeMarksNoStream`.
