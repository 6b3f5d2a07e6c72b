# Drops went uncounted once a sensor had lost its count

**Found** by a model that tested the sensors.

**Seen.** A sensor dropped 52 readings, lost its flash, and dropped 26 more. The status still said 52.

**Cause.** It counted from 0 again, and the ledger keeps the highest count.

**Fix.** A count is named by the period in which it is first told. The ledger keeps the highest of each name, and adds them up, in any order of arrival.

**Not taken.** Taking a lower count in a later report for a new one. That misses a new count which is already higher, and depends on the order of arrival.

**Cost.** Up to 5 bytes in a report that tells of drops. Release 0.5.0 cannot read such a report. Readings on the lost flash itself are still not counted, since nothing that is left knows of them: see `TestKnownIssueReadingsOnALostFlashAreNotCountedAsDropped`.

**Test.** `TestDropsAddUpOverEveryFlashThatASensorHasHad`.
