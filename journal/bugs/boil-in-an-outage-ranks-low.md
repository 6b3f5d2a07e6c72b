# A boil that began in an outage ranked below damp ground

**Found by** a model that tried to break the fixes.

**How it showed.** Three towers lost their backhaul, and a 30 m boil of 120 kPa began. Its subregion had a mean of 50 and ranked below one at 64, though 25 of its sensors were over the limit.

**Cause.** The [fix for calm places in an outage](outage-ranks-a-calm-place-first.md) pooled all carried bands with the calm values from before. Bands have no position, so the boil could not become a place either.

**Fix.** The scatter of calm or damp ground only just passes the limit. Where three or more new bands are far above it, not counting the highest, their mean is the place's. That takes 24 kPa with three bands, and 14 with 25. Where the subregion already has an alarming place, they must be [far above that](seep-hides-a-boil-in-an-outage.md).
Going by the number of bands was rejected: a damp subregion gives as many as a boil.

**Once it fell silent,** its last bands were pooled with the old calm values again. A flood of 140 kPa, a third of whose bands got out, was "last at" 60. The same test is now made of the last words of any two periods in a row, and gives the last mean.

**What is left.** A boil that is only just over the limit is not told from damp ground. Where a seep keeps most sensors reporting, the place ranks by their mean, and a drowned boil shows only in `silent_mean`: see `TestKnownIssueABoilThatDrownsInAnOutageRanksAsTheSeepAllAroundIt`.

**Tests.** `TestABoilThatBeginsInAnOutageRanksAboveDampGround`, `TestABoilThatBeginsAndFallsSilentInAnOutageKeepsItsRank`, `TestAFloodIsNotLastAtTheMeanOfItsBandsAndOlderCalm`.
