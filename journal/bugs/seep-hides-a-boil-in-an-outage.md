# A seep hid a boil that began in an outage

**Found** by a model that tried to break the fixes.

**Seen.** A boil of 150 kPa ranked fourth in `latest`, with no mean, where its subregion already had a seep of 85 kPa. The danger alarm asked.

**Cause.** `markUnlocated` lets any place above the limit explain carried bands of any height.

**Open.** No fix has been tried, and the suite has no test.
