# Repeats of many orders kept a narrow link full for good

**How it showed.** In campaign seed 10100328, three nodes on 256 kbit/s had full links, and their subregions lacked copies, for over 20 minutes after the last fault. The campaign found it.

**Cause.** All 120 sensors of a subregion were enrolled at once, while a holder's link was busy. No order was confirmed in time, so each was repeated every 5 s. Each repeat is filed again, in three logs, and pushed to their holders. That filled the links, so no repeat was confirmed within its 30 s either. `levee sensors enroll` gives one order at a time and cannot cause this, but a program can, since the API calls a repeat safe.

**Fix.** While 64 or more records wait at a process, it refuses the repeat of an order that is among them, with 503. It never refuses a first try, nor an order that follows an opposite one which it knows of. So each order is filed at most once in 30 s at each replica.

**Cost.** After an outage, such a crowd of orders is confirmed up to 30 s later. A program that keeps giving new orders faster than the link carries them is not held back. The repeats that are let through still grow with the number of orders, and more than 160 at once was not tried.

**Tests.** `TestRepeatsOfManyOrdersDoNotKeepANarrowLinkFull`, `TestOnlyTheRepeatOfAnOrderThatWaitsAmongManyIsRefused`.

**On real processes.** With two of three nodes paused, 40 enrolments at once were not confirmed, and their repeats were refused. Given again 32 s after the repair, all 40 succeeded.
