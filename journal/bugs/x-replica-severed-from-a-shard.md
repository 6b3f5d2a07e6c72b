# A replica that could not reach another shard hid its flood, and no client moved on

**How it showed.** A model tester of the clients cut one control machine from the others, and left it its storage nodes and clients. Queries, lists, watches and the console stayed with it, and showed the other shard as `unavailable` while that flooded.

**Cause.** A process judged itself only by its own shard's storage nodes. A shard that did not answer marked nothing.

**Fix.** Replicas tell each other, in the reply to `/readyz`, which shards they cannot reach. A process that cannot reach a shard is *severed* from it if one of its replicas still does 6 s later, or does not answer either.
It then marks its status, and the lists, answers and labels that lack that shard, so clients and the console try its replicas (x-sent-away-from-its-own-flood.md).
A model tester of this fix found two more faults. A shard did not count as out of reach if its one replica in reach was not ready: now it does. And the last process that ran called itself `not-ready`, so the status had none up: now it does so only once a replica is known to run.

**Cost.** While both a whole shard and a process's replica are dead, that process's replies are marked too, and clients try its replica too.
`/readyz` stays as it is, since the process may be the last that runs.

**Proxies** read only the status, so at first they stayed, as the fix's author noted. An answer that lacks the shard now has the status 503 while another replica says that it would give more ([how](x-every-replica-sends-clients-on.md)).
A 503 without that knowledge would have a proxy hide the last process's readings. Until that word comes, and for lists and streams, a proxy passes on the marked reply.

**Tests.** `TestAShardIsSeveredOnlyWhileAReplicaMayReachIt`, `TestAShardIsSeveredIfItsOnlyReplicaInReachIsNotReady`, `TestAProcessThatCannotReachAShardSendsItsClientsOn`, `TestAProxyIsSentOnFromASeveredProcessOnlyWhileAReplicaRuns`.

**Other options.** Marking every reply that lacks a shard would have each request go to four servers, and each stream change servers every 5 s, for as long as a shard is dead.
