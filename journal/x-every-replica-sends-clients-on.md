# Every replica that was left gave 503, though none knew better

**How it showed.** With three replicas, one of each shard dead and a wide outage in shard 1, both live replicas of shard 0 gave 503 to a query that had their own flood, and said `not-ready`. So did a process that came back alone, after its twin had raised an alarm for it and died. A model tester of [the earlier fix](x-replica-severed-from-a-shard.md) found both, on real processes.

**Cause.** A dead replica counted as one that may reach the shard, and a live one, which had said that it could not, as one that runs. And an open `control-down` alarm was taken as a sign of life, though it outlasts the process that raised it.

**Fix.** A replica that answers counts only for the shards that it reaches. An alarm counts only if it was raised since this process started.

**Cost.** A process that restarts while it is cut from its twin keeps giving 200, with the other shard `unavailable`, so a proxy stays with it. The reply is marked, so the Go client and the console move on.

**What is left.** If the twin raises its alarm during a cut and then dies, the process cannot tell, and gives 503 with the right body until the cut heals or it restarts: `TestKnownIssueTheLastProcessGives503IfItsTwinMissedItBeforeItDied`.

**Tests.** `TestNoClientIsSentOnToAReplicaThatLacksTheShardToo`, `TestAnAlarmFromBeforeItsStartSendsNoProxyOnFromTheLastProcess`.

**A model tester of this fix** restarted a process behind the cut. It then gives 200 though its twin runs, as in 0.3.0: `TestKnownIssueAProcessThatRestartsBehindACutKeepsItsProxy`. The label is true. Not yet tried: to take any record that the twin has stored since the start as the sign that it runs.
