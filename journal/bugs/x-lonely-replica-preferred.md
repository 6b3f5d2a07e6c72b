# In a wide outage, a cut-off replica's empty reply was preferred

**How it showed.** Most storage was out, and one replica was cut off from everything. Its twin had a flood's carried readings and the alarm, but `levee query`, `levee alarms` and the other shard steadily showed neither. A model tester of the fixes found it, on real processes.

**Cause.** Both replicas marked their replies as degraded, for the same reasons, so the order of asking decided.

**Fix.** A process that hears no other at all says so in `Levee-Doubts`, also with an answer, and its reply is the last resort.

**Cost.** None.

**Tests.** `TestAReplicaThatHearsNobodyIsTheLastResortInAnOutage`.
