# A late reading was a row, and also a silent gap next door

**Found by** a model that read the README's limits.

**How it showed.** One answer listed a slot as silent in one part, and had its reading in another. `totals` counted it once. But if what arrived between two parts was a captured sensor's second version, `totals` counted the slot twice.

**Cause.** Parts are read at different moments, and by different shards. A part that was read before the second version came saw no need to name the slot for the totals.

**Fix.** Parts already named the slots that had come meanwhile, or that another shard may have as silent. Whoever joins them now takes those that were delivered out of the silent gaps, and corrects the counts and the label.
A part that is left with no gap is `complete`, as its ledger would now say. Between a backup and its restore it is `unavailable`, so the reason of a part with gaps now says so too.

A part that gains a further version of a slot which another part has had since before the answer began tells the totals to leave its own out. They are then those of that moment.

Under a `km` filter that was off by one, since it went by the other part's page as it was by then. A later version may pass where the first did not, and a digest may give way to a reading that does not pass.
It now goes by where the first version lay, and under that filter a part names every slot that it has counted by a digest.

**Rejected.** Asking again cannot end while a backlog drains or a shard lags, and adds load just then.

**Cost.** An answer with gaps sorts the slots that its parts have named. A proof says that its parts were joined so, and 0.5.0 refuses one in which that took out a gap.

**Not closed, by reading.** A 0.5.0 shard's reason does not speak of a restore, which matters only during an upgrade.

**Tests.** `TestALateReadingIsNotBothARowAndASilentGapNextDoor`, `TestTotalsCountOnceASlotWhoseVersionsComeWhileAnAnswerIsMade` and `TestTotalsUnderAKMFilterCountOnceASlotWhoseVersionsComeWhileAnAnswerIsMade`.
