# One query for millions of gaps takes gigabytes

**Found by** a model that tested control sites and shards.

**How it showed.** Twelve shards each had about 310,000 gaps in a window. A viewer's query for all of them was rightly refused, but first took the asked process from 270 MB to about 5 GB.

**Cause.** The shards could send four million entries between them. Their replies are read and decoded at once, at about 1.2 KB a gap, and are charged to the client only as they are merged.

**Fix.** The shards' limits add up to one answer's million. A shard that has more than its share is [asked again, alone](gaps-in-one-shard.md). In one run of each, side by side, the peak fell from 4,710 MB to 854 MB. Both refused with 503, since [memory runs out before the million](gaps-from-another-shard.md).

**Cost.** A shard does its work twice from a quarter as many entries as before: 40,000 with 25 shards. That delay was not measured.

**What is left.** Replies are still charged only once they are decoded, and nothing limits how many requests are in that state. An answer with about 650,000 gaps from twelve shards adds 800 MB, as it did before.

**Test.** `TestShardsMaySendNoMoreAtOnceThanAnAnswerCanKeep`.
