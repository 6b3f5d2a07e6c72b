# In an outage a calm place ranked first, and a boil was "steady"

**Found by** a model that tested the console.

**How it showed.** With six nodes dead, a 48 kPa stretch had a mean of 127.5, from one carried band. As the outage began or ended, a 110 kPa boil was part of a place at "58.5, steady".

**Cause.** Only alarming readings get out, and they were taken for a sample. A band has no position, and was put where its sensor had last been, which smeared the boil over its subregion.

**Fix.** Where most sensors are silent, such readings give no present mean. One counts among the last known while it is new, or if half of its sensor's last six slots were carried, or two of its four neighbours were at that time. Otherwise an hour's noise would leave most calm sensors with an alarming last word.
Places are divided by values at the positions where they were measured. An `unavailable` place is never `steady`.

**What failed.** The first fix withheld the mean only if most reporting sensors were carried. On real processes a calm place still read 64 as the outage began. As it ended the boil read 75, from the calm bands of sensors that had walked out of it. Both are now left out.

**What is left.** A boil that begins within an outage, among walking sensors, [gives its subregion its mean](boil-in-an-outage-ranks-low.md) but is no place of its own. Nothing says where it is.

**Tests.** `TestAnOutageMakesNoCalmPlaceTheWorst` and `TestTheFirstBandsAfterAnOutageDoNotEndABoil`.

**Later,** bands were [taken out of places altogether](band-credited-to-an-old-place.md), and the rules for when one counts among the last known went with them.
