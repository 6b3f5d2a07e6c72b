# Another shard vouched for a window from a clock that had crept ahead

**What went wrong.** A shard refused a query whose sender's clock was over 3 s behind its own, but not one that was as far ahead, if the watermark was old enough.
A sender had crept 3.2 s ahead while some of its storage was out. Its own parts were `unavailable`, and another shard's was `complete`. That was true of the stated window, which was 3.2 s later than the one asked for.

**How it was found.** Campaign seed 64900067.

**The fix.** The limit holds in both directions.

**Test.** `TestAnotherShardRefusesAWindowFromAClockThatHasStoppedOrCreptAhead`.
