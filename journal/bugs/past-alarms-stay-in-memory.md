# A control process's memory grows with every past alarm

Open. A model that read the README found it among the limits, with no test. No process has been seen to run out of memory by it.

**Cause.** A subregion's log of alarms keeps every event in memory, and a start reads them all.

**Tried.** [Each alarm was made smaller](../alarms-at-any-age.md). That bounds nothing.

**Test.** `TestKnownIssueEveryPastAlarmStaysInMemory`.
