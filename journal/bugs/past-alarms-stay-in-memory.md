# A control process's memory grows with every past alarm

Open. A model that read the README found it among the limits, with no test. No process has been seen to run out of memory by it.

**Cause.** A subregion's log of alarms keeps every event in memory, and a start reads them all.

**Tried.** [Each alarm was made smaller](../alarms-at-any-age.md). That bounds nothing.

**Weighed, and not built.** Old alarms could leave memory, and be read back from the office log when something needs them. But a start, a backup, a list with no limit and a late record each need them all, so the peak would stay, and a machine is sized for its peak.
A true bound needs tables on disk for closed alarms and for actions, with their counts, and a start that passes over both. Sealing, late judging and the withdrawal of a revoked token's actions would have to read those tables too.

**Measured again with cells.** A flood costs more than the count of alarms shows. Each of its records takes 1.2 KB, and a flooded subregion has about ten an hour: six renewals, two reminders and their acknowledgements. By that count a day of 200 flooded subregions keeps 60 MB for good.
Packing the renewals of closed alarms would save about half of that and bound nothing, and every reader of an episode's events would have to know of it. It was not built.

**Test.** `TestKnownIssueEveryPastAlarmStaysInMemory`.
