# One query for millions of gaps takes gigabytes

**Found by** a model that tested control sites and shards.

**How it showed.** Twelve shards each had about 310,000 gaps in a window. A viewer's query for all of them was rightly refused, but first took the asked process from 270 MB to about 5 GB.

**Cause.** The shards could send four million entries between them. Their replies are read and decoded at once, at about 1.2 KB a gap, and are charged to the client only as they are merged.

**Fix.** The shards' limits add up to one answer's million. A shard that has more than its share is [asked again, alone](gaps-in-one-shard.md). In one run of each, side by side, the peak fell from 4,710 MB to 854 MB. Both refused with 503, since [memory runs out before the million](gaps-from-another-shard.md).

**Cost.** A shard does its work twice from a quarter as many entries as before: 40,000 with 25 shards. That delay was not measured.

**What that left.** Replies were still charged only once they were decoded, and nothing limited how many requests were in that state. An answer with about 650,000 gaps from twelve shards added 800 MB.

**Second fix.** A shard's parts travel in the packed form that batches use. As a reply comes, its client is charged for eight times its length, which is about what it unpacks to. Replies are unpacked one at a time, on a core, as they are merged. The same query for millions of gaps now gets 400, and took the process from 168 to 510 MB, about where its collector begins to work.
The asker says in a parameter that it takes that form. 0.5.0 ignores it and sends none, so two releases still exchange Arrow.

**Cost.** Shards' rows are read in turn, not at once. That delay was not measured. A reply is uncharged while it is on its way, at about 25 B a gap.

**Tests.** `TestShardsMaySendNoMoreAtOnceThanAnAnswerCanKeep`, `TestAShardsReplyIsChargedAsItComes`, `TestAReplyForWhichThereIsNoMemoryChangesNoLabel` and `TestAShardOfAnEarlierReleaseGivesTheSameParts`.
