# A boil that began in an outage ranked below damp ground

**Found by** a model that tried to break the fixes.

**How it showed.** Three towers lost their backhaul, and a 30 m boil of 120 kPa began. Its subregion had a mean of 50 and ranked below one at 64, though 25 of its sensors were over the limit.

**Cause.** The [fix for calm places in an outage](outage-ranks-a-calm-place-first.md) pooled all carried bands with the calm values from before. Bands have no position, so the boil could not become a place either.

**Fix.** The scatter of calm or damp ground only just passes the limit. Where three or more new bands are far above it, not counting the highest, their mean is the place's. That takes 24 kPa with three bands, and 14 with 25. Pieces of a subregion that already has an alarming place are left alone, since their sensors walk into that place.
Going by the number of bands was rejected: a damp subregion gives as many as a boil.

**What is left.** Once such a boil has drowned its sensors, their last bands are pooled with the old calm values again. A boil that is only just over the limit is not told from damp ground. `TestKnownIssueABoilThatBeginsAndFallsSilentInAnOutageLosesItsRank` shows the first.

**Test.** `TestABoilThatBeginsInAnOutageRanksAboveDampGround`.
