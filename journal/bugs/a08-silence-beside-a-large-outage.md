# A8: No silence was judged while most of a shard's nodes were out

**How it showed.** With 6 of 11 nodes cut off, 48 of 80 sensors drowned four subregions away, and no alarm opened. No danger could end there either, so a second flood would have asked nobody.

**Cause.** One time stood both for "this process was held up" and for "it lacks most of its nodes", and either stopped the watch in every subregion.

**Fix.** They are two times. Silence waits only for the first, since each subregion's earshot already accounts for the nodes around it. A danger can end wherever storage has been well for 15 s.

**Cost.** None.

**Test.** `TestAnOutageOfMostNodesHidesNothingWhereTheyWork`.

**An independent try** read both times and their users, and found nothing.
