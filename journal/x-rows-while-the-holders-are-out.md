# A process that had been away lacked the rows of a subregion whose holders were out

**How it showed.** A model tester of the fixes found it twice, on real processes. With storage 3 to 5 cut off, a wiped replica gave none of the 19 alarming rows that its twin gave, and did not mark its reply.
And a shard that had been down lacked its neighbour's log, so a reading was a row on one side of the border and a silent gap on the other: `totals` had 433 slots for 431.

**Cause.** A process fetched readings only towards what a holder claimed. With every holder out, nobody claimed anything.

**Fix.** While a subregion's primary is out, each process offers its copy of that log to its peers, once a second. A starting process waits for such a copy as it does for a holder's.
An `unavailable` answer has `Levee-Degraded` while the copy is still coming, or if the process has read no holder since it started and a replica has not said what it has.

**Cost.** One small message a second to each peer, while a primary is out.

**Test.** `TestAReplicaGetsFromItsTwinTheRowsOfASubregionWhoseHoldersAreOut`, `TestAReplicaSaysThatItsTwinMayHaveMoreRows`, `TestTotalsCountASlotOnceAcrossABorderWhileItsHoldersAreOut`.

**Still open.** `totals` is too high while a shard can get a neighbour's log from nobody, and by one for each second version of a slot. The answer is then `unavailable` or `suspect`.
Taking listed rows out of the silences would not do, since a row outside the query's range is not listed. Parts would have to name their slots, in a new version of proofs.
See `TestKnownIssueTotalsCountASlotTwiceWhileAShardCanGetALogFromNobody` and `TestKnownIssueTotalsCountEachVersionOfASlot`.
