# An altered copy was repaired, and nobody was told

**How it showed.** In campaign seed 7102664 a node's copy of a segment was altered, and no alarm told of it. The fix for [W11](w11-review-skips-copy.md) alone did not change that. Later changes moved the timing, and the seed passed by chance.

**Cause.** A control process that had just started found the fault, and repaired the copy within a millisecond. The alarm waited for the next heartbeat. Before that came, the process reopened under a new number of replicas, and the fault was only in its memory.

**Fix.** The alarm is recorded when the reply that shows the fault is taken. A power cut during that record's sync could still lose it once the copy was whole, so the repair now waits for the sync.

**Cost.** One sync before a repair.

**Tests.** `TestAnAlteredCopyIsReportedThoughItsFinderRestartsAtOnce` and `TestAnAlteredCopyIsNotRepairedUntilItsAlarmIsOnTheDisk`.
