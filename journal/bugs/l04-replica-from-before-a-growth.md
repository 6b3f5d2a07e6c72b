# L4: a replica from before a growth passed over an added spare's readings

**How it showed.** A replica started on a disk from before a growth of spares, and first heard two nodes that had missed the growth too. It then said `complete` with none of a spare's stored readings, or accused honest sensors of false tags.

**Cause.** Two nodes were enough to make it current. It fetched batches from the others while their revisions were still on the way, took the spare's reports for junk, and never read those batches again. It also judged by an unchecked clock whether a growth had begun.

**Fix.**
- Each note about revisions says how many amendments its sender has. No readings are taken from a process that has more, or that has not said since its link came up.
- A store records the growth under which it has been read. On opening under more, it indexes and reads again all that is dated from that growth on. Storage nodes index again too, or they would not sign for such rows.
- If the only nodes that a replica hears are as far behind, nobody can tell it of the growth, and honest witness blocks fail their tags. So failed tags count against nobody until it has caught up and hears most nodes.
- A growth counts as begun unless the clock is in step.

**Cost.** Notes have new fields. A store has one new key, `Read under`. The first start of a network that an earlier release has grown reads its unsealed batches once more, which also mends a store that was misled. False tags are not noticed while most of a shard's nodes are down.

**Tests.** `TestAReplicaFromBeforeAGrowthHasASparesReadingsAndAccusesNobody`, `TestWhatWasReadUnderAPlanThatWasBehindIsReadAgain`, `TestReadingsArePutOffWhileTheirHolderHasALaterPlan`, `TestFailedTagsCountAgainstNobodyWhileThePlanMayBeBehind` and `TestGrowthCountsAsBegunWhileTheClockIsInDoubt`.

**An independent try** read what a false or stale count of amendments can hold back, and found only its sender's own readings. Undoing the holding back or the second reading fails a test.
