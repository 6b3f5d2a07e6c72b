# W14: a stream over another shard's distant node was refused as overloaded

**How it showed.** With a node 1 s away in another shard, the query was `complete` and the same stream always got 503, on an idle network.

**Cause.** A round could take only as long as this process's own nodes need. Another shard's answers also reset what was known of its round trip to nothing.

**Fix.** Each shard's answer carries its round trip, and a round that has another shard's parts is allowed the longer one.

**Cost.** None.

**Tests.** `TestAStreamsRoundMayWaitForAnotherShardsDistantNode`.

**A later change made the limit looser.** So that a troubled shard cost no label, any round about another shard was allowed the whole patience for it, and the test was changed to fit. A round that this process had held up then passed too.
That allowance now needs a slow call to one of the round's shards, or a shard that did not answer. The test has its first three cases again, and three for a slow shard.
