# Another shard cannot send half a million gaps

**Found by** a model that tested control sites and shards.

**How it showed.** On an idle network, a shard's own control process answered with 517,000 and 641,000 gaps. Another shard's gave 503 every time, and blamed other clients' answers. 438,000 passed. A query for over a million from twelve shards can get the same 503 in place of 400.

**Cause.** A process has 160 MB for answers. A client's answer is written in pieces, but `writeParts` makes a reply to another shard in one, and is charged for all of it. The gate calls a request that is too large by itself overload.

**Fix.** The reply is [packed](gaps-decoded-before-they-are-charged.md), which takes under a tenth of the room. And the gate counts no answer for more than 120 MB, so one within the limit on entries can be served when it is alone. One that would keep over 256 MB gets 400. On the real network that showed it, 517,000 and 641,000 gaps came through another shard, 3 of 3.

**Cost.** An answer of over about 700,000 gaps keeps more than it is charged for. No two such fit at once.
While the other shard or the asked process still runs 0.5.0, the reply is Arrow, and the old limit holds.

**Tests.** `TestAllOfAnAnswersGapsCanComeFromOtherShards` and `TestAnAnswerThatCanNeverFitIsTheClientsToShorten`.
