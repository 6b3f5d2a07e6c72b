# An export gave up intact readings at the retention's edge

**Found** by a model that tested history, and a model that followed public reports of like faults in other systems.

**Seen.** After the retention was lengthened, a day of intact readings was signed as `unavailable`. And once the first second of an `unavailable` piece had expired, mending asked for none of it.

**Cause.** The client worked the edge out from a clock and the present retention, and kept any piece that might be the last copy of a row.

**Fix.** A piece says up to when data has expired, from the same fact as its label. The client cuts 2 s after that, and doubles the margin if the edge has moved past. A piece that is replaced after some of its rows have expired goes to `superseded/`, where `verify` checks it.

**Cost.** The piece at the edge is made twice. Mending asks again for pieces that have wholly expired.

**Test.** `TestMendingSavesWhatHasNotExpiredAndLosesNothingThatHas`, `TestAnExportIsCutWhereReadingsHaveExpiredUnderAnEarlierRetention`.
