# Another shard cannot send half a million gaps

**Found by** a model that tested control sites and shards.

**How it showed.** On an idle network, a shard's own control process answered with 517,000 and 641,000 gaps. Another shard's gave 503 every time, and blamed other clients' answers. 438,000 passed. A query for over a million from twelve shards can get the same 503 in place of 400.

**Cause.** A process has 160 MB for answers. A client's answer is written in pieces, but `writeParts` makes a reply to another shard in one, and is charged for all of it. The gate calls a request that is too large by itself overload.

**Open.** No fix was tried. The reply would have to go in pieces, without load making its parts `unavailable`. A request that can never fit should get 400.

**Test.** `TestKnownIssueGapsThatFitAnAnswerCannotBeSentToAnotherShard`.
