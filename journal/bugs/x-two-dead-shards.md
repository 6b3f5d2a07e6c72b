# Two dead shards hid a live one

**How it showed.** With two neighbouring shards down, the Go client said that no process answered, though a third shard did. The second dead shard had no alarm. A model tester of the clients found it, on real processes.

**Cause.** The client tried one shard and two more servers. A shard watched only the very next.

**Fix.** The client goes on to the rest if none of those answers at all. A shard watches through dead ones, to the next that lives.

**Cost.** With every server hung, a request takes longer to fail.

**Tests.** `TestFurtherShardsAreAskedOnceNoNearOneAnswers`, `TestAShardWatchesThroughDeadOnesToTheNextThatLives`.
