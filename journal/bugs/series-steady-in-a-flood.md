# A series said "steady" while a flood rose

**Found by** a model that tested history and its figures.

**How it showed.** 60% of a subregion's sensors had drowned, and the rest rose by 20 kPa a minute. The rate "at the end" was that of the calm before, and the whole levee's worst trend was a calm subregion's.

**Cause.** A period with few readings, most of them alarming, was taken for the alarming ones that come first after an outage, and left out for good. The series then fell back on any rate of the last 16 minutes.

**Fix.** No rate is given unless its shortest window has a minute of readings, up to the end. `levee series` names the subregions that have none. Thin periods count once three in a row have the same sensors, which a backlog's do not. Steps need no such rule, since [their margin allows for absences](drowned-boil-fakes-a-fall.md).

**Cost.** There is no rate for up to 2 minutes after most sensors drown. The sealed index now has the thin periods in each hour's fit. An older record is known by its count and read by periods, so no index is rebuilt.

**Tests.** `TestTheSurvivorsOfAFloodShowItsRise` and `TestNoOldRateStandsForReadingsThatHaveStopped`.
