# A replica that could not reach another shard hid its flood, and no client moved on

**How it showed.** A model tester of the clients cut one control machine from the others, and left it its storage nodes and clients. Queries, lists, watches and the console stayed with it, and showed the other shard as `unavailable` while that flooded.

**Cause.** A process judged itself only by its own shard's storage nodes. A shard that did not answer marked nothing.

**Fix.** Replicas tell each other, in the reply to `/readyz`, which shards they cannot reach. A process that cannot reach a shard is *severed* from it if one of its replicas still does 6 s later, or does not answer either.
It then marks its lists, and the answers and labels that lack that shard, as cut off. Its status calls it `not-ready`, so the console moves too.

**Cost.** While both a whole shard and a process's replica are dead, that process's replies are marked too, and clients try the others first.
`/readyz` and the status code stay as they are, since the process may be the last that runs. So a proxy does not move on.

**Tests.** `TestAShardIsSeveredOnlyWhileAReplicaMayReachIt`, `TestAProcessThatCannotReachAShardSendsItsClientsOn`.

**Other options.** Marking every reply that lacks a shard would have each request go to four servers, and each stream change servers every 5 s, for as long as a shard is dead.
