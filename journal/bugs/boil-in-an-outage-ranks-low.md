# A boil that began in an outage ranked below damp ground

**Found by** a model that tried to break the fixes.

**How it showed.** Three towers lost their backhaul, and a 30 m boil of 120 kPa began. Its subregion had a mean of 50 and ranked below one at 64, though 25 of its sensors were over the limit.

**Cause.** The [fix for calm places in an outage](outage-ranks-a-calm-place-first.md) pooled all carried bands with the calm values from before. Bands have no position, so the boil could not become a place either.

**Fix.** The scatter of calm or damp ground only just passes the limit. Where three or more new bands are far above it, not counting the highest, their mean is the place's. That takes 24 kPa with three bands, and 14 with 25. Where the subregion already has an alarming place, they must be [far above that](seep-hides-a-boil-in-an-outage.md).
Going by the number of bands was rejected: a damp subregion gives as many as a boil.

**Once it fell silent,** its last bands were pooled with the old calm values again. A flood of 140 kPa, a third of whose bands got out, was "last at" 60. The same test is now made of the last words of any two periods in a row, and gives the last mean.

**Amid a seep** most sensors go on reporting, so the place ranked by their mean once the boil had drowned. It now ranks by the boil's last words, if those are 10 kPa higher. The reply says so with `silent_boil`, since a client could not tell the order otherwise.
Ranking every `unavailable` place by its silent sensors was rejected: one dead, faulty sensor would top the list at each hiccup.

**A low boil** gives too few bands in two periods, so last words are also taken eight periods at a time.

The table has how often a subregion ranked first, of 108 looks: 6 seeds of the tests' outage, with a boil of 40 m and a scatter of 13 kPa. The last three rows have no boil, and should have 0.

| Ground, boil and rival, in kPa | Before | 8 periods (kept) | 32 too | 3 bands 35 over the median, not 40 | 4 bands 30 over | 5 bands 25 over |
|---|---|---|---|---|---|---|
| 50, 85, 64 | 7 | 12 | 13 | 7 | 7 | 7 |
| 50, 90, 64 | 20 | 39 | 47 | 20 | 20 | 20 |
| 50, 95, 64 | 67 | 95 | 97 | 67 | 67 | 67 |
| 50, 100, 64 | 101 | 108 | 108 | 101 | 101 | 101 |
| 85, 110, 100 | 3 | 5 | 5 | 20 | 27 | 40 |
| 85, 120, 100 | 44 | 49 | 49 | 75 | 88 | 75 |
| 72, none, 80 | 0 | 0 | 0 | 0 | 0 | 0 |
| 85, none, 100 | 0 | 0 | 0 | 1 | 1 | 5 |
| 100, none, 112 | 1 | 1 | 1 | 3 | 6 | 15 |

**What failed.** A lower bar over a seep finds more boils, but also makes boils of an even flood's scatter, and ranks that above a higher flood. None found the boil of 110 in half of the looks.

**What is left.** A boil within 10 kPa of the limit, or under 40 over a wide seep: `TestKnownIssueABoilJustOverTheLimitGetsNoRankInAnOutage` and `TestKnownIssueABoilJustOverAWideSeepGetsNoRankInAnOutage`. Bands with positions would tell them apart, but sensors do not send those.
The new rank does not help where a boil is no longer heard, and its sensors walk out alive. Two periods later their last words are the seep's, and `latest` has only last words: `TestKnownIssueAnUnheardBoilWhoseSensorsWalkOutRanksAsTheSeepAllAroundIt`.

**Tests.** `TestABoilThatBeginsInAnOutageRanksAboveDampGround`, `TestABoilThatBeginsAndFallsSilentInAnOutageKeepsItsRank`, `TestAFloodIsNotLastAtTheMeanOfItsBandsAndOlderCalm`, `TestABoilThatDrownsInAnOutageKeepsItsRankAmidASeep`, `TestALowBoilInAnOutageShowsInTheBandsOfSeveralPeriods`.

**A model that tested `silent_boil`** found that the CSV lacked it. It is now the last column: `TestTheCSVOfLatestMarksASilentBoil`. It also saw a living boil get the mark for 4 to 20 s at a time, with the right rank. It takes three present bands to show a boil, and at times fewer got out. Once last words have shown it, one present reading within 10 kPa of them now gives the place its mean, up to theirs, and there is no mark: `TestABoilThatIsStillHeardIsNotCalledSilent`. The cost is that the scatter of a high seep can pass for a drowned boil's reading for a period, and the place then ranks up to 10 kPa lower.

**Later,** such high ground became [an entry of its own](band-credited-to-an-old-place.md), with no place.
