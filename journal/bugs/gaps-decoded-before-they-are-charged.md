# One query for millions of gaps takes gigabytes

**Found by** a model that tested control sites and shards.

**How it showed.** Twelve shards each had about 310,000 gaps in a window. A viewer's query for all of them was rightly refused, but first took the asked process from 270 MB to about 5 GB.

**Cause.** The shards could send four million entries between them. Their replies are read and decoded at once, at about 1.2 KB a gap, and are charged to the client only as they are merged.

**Open.** No fix was tried.

**Test.** `TestKnownIssueShardsMaySendMoreAtOnceThanAnAnswerCanKeep`.
