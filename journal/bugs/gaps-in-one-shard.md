# An answer was refused for the gaps of one shard

**Found by** reading the limits of long answers.

**How it showed.** An answer may keep a million gaps, but each shard could send only four times its even share. With 25 shards that is 160,000, and a storm's gaps lie in a few.

**Cause.** A shard's reply is read before it can be charged to the client, so all shards' together must be bounded.

**Fix.** A shard that has too much for its share is asked again, alone, with all the room that the answer has left.

**Cost.** Such a shard does its work twice, and several are asked in turn.

**What is left.** A million gaps are still refused, since they go in the answer's head, before any row. To send them in pieces would change every format, and was not tried. An answer whose rows expire meanwhile can no longer keep its label, so it must end with an error.

**Tests.** `TestOneShardMayHaveAllOfAnAnswersEntries`, and `TestKnownIssueAnAnswerWithTooManyGapsIsRefused`, which lowers the limit.
