# A replica that could not reach another shard sent clients away from its own flood

**How it showed.** A model tester who tried to break the fix in x-replica-severed-from-a-shard.md cut two shards apart, and flooded the first. Queries, lists, a watch and the console went to the second shard's processes, and showed no flood.

**Cause.** The mark meant "my replica may do better", but clients took it for "anyone may". A process of the other shard is as far from this one, and its reply was unmarked, or won the tie. Lists were marked whatever they were about.

**Fix.** To lack another shard is a doubt of its own, less grave than being cut off. On it the Go client, its streams and the console try only the same shard's replicas, and the client does not shun the process.
An answer that lacks the process's own parts too, or has none, is marked as cut off, so clients try anyone. A list is marked only if it is about the lacking shard. The status always is.

**Cost.** `Levee-Doubts` has a new bit, 8, and the graver ones have doubled. The status gives each control process's `shard`. While shards are cut apart, a question about both gets one side only, with the other named as missing.

**Tests.** `TestAProcessThatLacksAnotherShardIsLeftOnlyForItsOwnReplica`, `TestConsoleLeavesAProcessThatLacksAShardOnlyForItsOwnReplica`, `TestAProcessThatCannotReachAShardSendsItsClientsOn`.

**Other options.** Keeping the reply with the fewest missing subregions would still trade a flood in a small part for calm in a larger one.
