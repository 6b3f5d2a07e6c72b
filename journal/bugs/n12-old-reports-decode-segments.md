# N12: each report from a sealed hour had a whole segment decoded

**How it showed.** One second of a node's ration, filled with true bands from one sealed hour after another, held the lock for 3 s. Replayed reports did the same with no sensor's key, and forged ones did it to the check before a deletion.

**Cause.** A segment can only be decoded whole, and 16 stay in memory.

**Fix.** An hour that a report comes back to is *spread*: its pages are written out one by one, so it is decoded only once. That first decoding is done before the batch is taken, for 32 hours in each reply to a fetch.
The batch stays claimed meanwhile, and each step counts as its holder's progress, so no part becomes `complete` without it. The check before a deletion stops after 32 hours too, and goes on at the next beat.

**Cost.** A spread hour takes 8 B a reading on a control disk, until it expires or the process starts again: 160 MB for all 35 days of a subregion. The first batch that tells of a sealed hour is fetched, which takes one more round trip.
A cheat that tells of every hour delays its log by about 26 fetches for each subregion within hearing, once after each start.

**Tests.** `TestReportsFromEverySealedHourHaveEachDecodedOnlyOnce`, `TestABatchIsPreparedALittleAtATimeAndNotForForgeries`, `TestALoggedBatchFromEverySealedHourIsCheckedALittleAtATime`, `TestABatchFromManySealedIntervalsIsReadInStepsAndLosesNothing`.

**Other tries.** Sorting a batch by hour leaves 840 decodings for each batch. Charging them to the node's ration would let a captured sensor keep an honest node's log unread for good. Spreading every hour would take four times the disk.
