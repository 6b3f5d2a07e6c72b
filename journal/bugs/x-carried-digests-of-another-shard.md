# A flood during an outage raised no alarm if its own shard was away

**How it showed.** A model tester of the fixes found it, on real processes. Storage 5 to 11 had lost their backhaul, and subregion 10 flooded while its shard's control processes were down.
The digests came out in the other shard. After the restart none of 17 alarming readings was shown, and no alarm opened.

**Cause.** A process passed a digest on once, and kept it only if its own ledger had a use for it. So [the recall](w18-carried-digests-missed.md) found nothing beyond a few subregions from the border.

**Fix.** Where there are shards, each process keeps every digest that comes its way on its disk, for a day. A recall asks for all that the process would have been sent, and it passes on what is new, so a shard
in between may have been away too. A process also passes another shard's digests to its own replicas, whose links to that shard may be down.

**Cost.** A new table, `Q`, which earlier releases ignore: one read and one small write for each carried digest. A link that comes up brings up to a day's digests again.

**Test.** `TestAShardGetsTheCarriedDigestsThatCameOutInAnother`, `TestTransitKeepsTwoVersionsOfASlotForADay`.

## While a shard in between was down

**How it showed.** Reading the fix showed it. On real processes, with three shards of 12 and the middle one dead, none of 16 alarming readings was shown and no alarm opened.

**Cause.** Only control processes that share a storage node had links.

**Fix.** Any two that are within a digest's journey have a link. If they are no peers it carries only the digests of subregions that the receiver follows, and the recall of those. The same run then shows 16 of 16 and the alarm, also if the flood's own shard comes back later.

**Cost.** With shards of under about 40 subregions, more connections between control processes, on the ports that they use already. A digest may arrive several times.

**Test.** The cases with a shard that is "still" down, in `TestAShardGetsTheCarriedDigestsThatCameOutInAnother`.
