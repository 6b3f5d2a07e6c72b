# A seep hid a boil that began in an outage

**Found** by a model that tried to break the fixes.

**Seen.** A boil of 150 kPa ranked fourth in `latest`, with no mean, where its subregion already had a seep of 85 kPa. The danger alarm asked.

**Cause.** `markUnlocated` lets any place above the limit explain carried bands of any height.

**Fix.** An alarming place explains only bands of about its own height. Three or more that lie 40 kPa above the median band are taken apart from the others.

**What failed.** One mean of all bands lost the boil among those of a 200 m seep. Asking for 40 kPa above the seep's own place failed too, since bands end at 150 kPa.

**Cost.** In an outage, a shard's share has about 10 more bytes for each sensor whose last word was carried.

**Test.** `TestASeepHidesNoBoilThatBeginsInAnOutage`.
