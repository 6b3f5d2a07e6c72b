# A process that had been away lacked the rows of a subregion whose holders were out

**How it showed.** A model tester of the fixes found it twice, on real processes. With storage 3 to 5 cut off, a wiped replica gave none of the 19 alarming rows that its twin gave, and did not mark its reply.
And a shard that had been down lacked its neighbour's log, so a reading was a row on one side of the border and a silent gap on the other: `totals` had 433 slots for 431.

**Cause.** A process fetched readings only towards what a holder claimed. With every holder out, nobody claimed anything.

**Fix.** While a subregion's primary is out, each process offers its copy of that log to its peers, once a second. A starting process waits for such a copy as it does for a holder's.
An `unavailable` answer has `Levee-Degraded` while the copy is still coming, or if the process has read no holder since it started and a replica has not said what it has.

**Cost.** One small message a second to each peer, while a primary is out.

**Test.** `TestAReplicaGetsFromItsTwinTheRowsOfASubregionWhoseHoldersAreOut`, `TestAReplicaSaysThatItsTwinMayHaveMoreRows`, `TestTotalsCountASlotOnceAcrossABorderWhileItsHoldersAreOut`.

## Totals still counted some slots twice

**How it showed.** Reading the fix showed that `totals` was too high while a shard could get a neighbour's log from nobody, and by one for each second version of a slot.

**Cause.** The totals added up the parts' counts. Taking listed rows out would not do, since a row outside the query's range is not listed.

**Fix.** A part names the slots that it has counted and that may be counted again: those with several versions and, in a query across a shard's border, those of the sensors that can cross it.
The totals give each such slot the best that any part made of it. The names go no further than the process that merges the parts. A verifier works them out again, and goes by the old rule for proofs before version 3.

**Cost.** A query across a border reads every unsealed row of the subregions beside it, and the shards' replies are longer. For sealed history, see x-slow-query-across-a-border.md. Queries within a shard pay only for slots with two versions. A part's own counts still have each version.

**Tests.** `TestTotalsCountASlotOnceWhileAShardCanGetALogFromNobody`, `TestTotalsCountASlotOnceHoweverManyVersionsItHas`, `TestTotalsGiveASlotTheBestThatAnyPartMadeOfIt`, `TestTotalsCountEachSlotOnceWhileAShardIsCutOff`.

**Other tries.** A sensor's track would be cheaper to send, but does not say in which subregion a slot was heard, so the totals would fall short. A second call to the shards would race with the first, and spoil proofs.
