# A few drowned sensors faked a fall

**Found by** a model that tested history and its figures.

**How it showed.** Three of 100 sensors read 140 kPa, and died. The series said "falling by 1.9 ± 1.8".

**Cause.** Like was compared with like only if many readings were missing. The wider margin assumed that lost sensors read at most four deviations above the rest.

**Fix.** The rate at the end always compares like with like, unless it is sealed and no sensor has come or gone. A step has only totals, but the ledger knows when each sensor stopped or started. Its margin now gains the most that those can tilt the line, had they read the highest or lowest value.

**What failed.** The first version panicked for a window that begins after the watermark, and dropped the connection. The drills showed it. Such a window now has no rate.

**Cost.** A series reads up to 16 minutes of each subregion's rows a second time. With few sensors, its rates are `unclear` where only a longer window was `steady`.

**Tests.** `TestAFewSensorsThatDrownOrReturnFakeNoChange` and `TestAWindowAfterTheWatermarkHasNoRate`.
