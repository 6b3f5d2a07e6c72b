# A series across shards ended a whole `lag` ago

**Found by** a model that tried to break the fixes.

**How it showed.** With `lag: 3m` and two shards, a series of the whole levee was `complete` and calm while one subregion rose by 35 kPa a minute. With `--last 2m` it was `unavailable` on a sound network.

**Cause.** The [fix of hasty gaps](hasty-gaps-in-proofs-and-series.md) gave the earliest watermark to every series that reached into another shard, since steps do not say when a missing slot was due.

**Fix.** A series takes the watermark that its shards offer, as a query does. The replica that makes the steps first looks for a missing slot that is newer than `lag`. If there is one it returns no trends, and the series is asked again at the earliest watermark.

**Cost.** The other shards read the series' end twice, which was not measured. A long series breaks off if a replica turns hasty after the labels have been sent. A process of 0.5.0 takes the empty reply for `unavailable`.

**Tests.** `TestASeriesOfAnotherShardEndsLaterThanLagAgo`, and `TestNoProofOrSeriesHasAGapThatIsNewerThanLag` for the older bug.
