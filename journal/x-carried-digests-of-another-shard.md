# A flood during an outage raised no alarm if its own shard was away

**How it showed.** A model tester of the fixes found it, on real processes. Storage 5 to 11 had lost their backhaul, and subregion 10 flooded while its shard's control processes were down.
The digests came out in the other shard. After the restart none of 17 alarming readings was shown, and no alarm opened.

**Cause.** A process passed a digest on once, and kept it only if its own ledger had a use for it. So [the recall](w18-carried-digests-missed.md) found nothing beyond a few subregions from the border.

**Fix.** Where there are shards, each process keeps every digest that comes its way on its disk, for a day. A recall asks for all that the process would have been sent, and it passes on what is new, so a shard
in between may have been away too. A process also passes another shard's digests to its own replicas, whose links to that shard may be down.

**Cost.** A new table, `Q`, which earlier releases ignore: one read and one small write for each carried digest. A link that comes up brings up to a day's digests again.
While every process of a shard in between is down, digests wait for it, since only neighbouring shards have links: `TestKnownIssueCarriedDigestsWaitForAShardInBetween`.

**Test.** `TestAShardGetsTheCarriedDigestsThatCameOutInAnother`, `TestTransitKeepsTwoVersionsOfASlotForADay`.
