# One shard's silence was called overload, and cost whole queries and streams

**Found by** a model that tested the control center under faults. One that read the code found the last two rows.

| How it showed | Cause |
|---|---|
| Beside a hung shard, streams had no label for up to 4 s, and new ones got 503 | A round was dropped after 1.0 s, but a shard was given up only after 1.2 s. Its silence was forgotten at any error but a time-out |
| With storage 900 ms away, a process that had restarted refused every query about the other shard, for good | The round trip was learnt only from a reply that came within a patience which lacked it. The time-out then counted as overload |
| A hung node in a starved shard gave 503 and no label | Any time-out at a shard that passed `/readyz` counted as overload |
| A query was refused for a shard that it did not touch | Every shard that had lately refused was held against the number of this query's |
| One client's 429 reached others with the same query | Like queries went under the name of one of their clients |
| A shard's reply that was cut off for memory made its parts `unavailable` | It looked like any broken connection |

**Fix.** Every wait now comes from one patience, as `peer_shard.go` sets out. A call that is slow has all the shard's replicas asked for `/healthz`, which tells the round trip and whether the process refuses anybody.
A shard that gives no sign of life is given up, with all its calls, and stays so until it answers. A failed call is overload only if that shard says so, or the asker is shedding. A stream's round may take as long as a query does.
Overloaded shards are counted among the query's own, and a shared query goes under no client's name.

**Not chosen.** Asking for signs of life through the client that fails over: on a satellite link it waits longer for a hung replica than the whole limit, so one hung replica would have silenced its shard.

**Cost.** A label of a stream across shards may be sent up to 1.8 s after it was asked for, where that was 1.0 s, beyond the round trips. A shard that is too slow and has refused nobody yet is `unavailable`, where the query was refused.
While a node hangs in a starved shard, all that shard's parts are `unavailable` at other shards until the node is given up.

**Tests.** `TestAStreamsRoundMayWaitForAnotherShardsDistantNode`, `TestAShardStaysSilentUntilItAnswers`, `TestAShardBehindASlowBackhaulIsWaitedForFromTheFirstCall`, `TestAHungNodeInALaggingShardCostsOnlyThatShardsParts`,
`TestAShardThatIsSlowForOverloadIsNotUnavailable`, `TestAnOverloadedShardCostsOnlyItsOwnPartsWhileItIsOneOfAFew`, `TestAGreedyClientsRefusalReachesNoOtherWithTheSameQuery` and `TestAReplyThatIsCutOffForMemoryCountsAsOverload`.

The last cost breaks the promise that load changes no label: `TestKnownIssueALaggingShardsSoundPartIsUnavailableBesideAHungNode`.
