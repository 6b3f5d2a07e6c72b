# In a tower outage, whole-levee streams lost their labels every 8 s

**Found by** a model that tested the control center under faults.

**How it showed.** With four shards on satellite links and most of one shard's nodes out, a stream at any process but the hub had 42 of 70 labels, with pauses of 3.5 s.

**Cause.** Such a shard marks its replies, so the hub asked both its replicas. It then threw the answer away, in case the asker could do better. The asker repeated both, the round was dropped as too old, and 2 s later the hub was tried again.

**Fix.** The hub passes a marked reply on, and names the replicas that it has not asked. The asker goes to the shards only if it reaches one of those. Once the hub has failed, it is left alone until the shards stop marking or refusing. The case now has 69 of 70 labels.

**Cost.** The hub's reply has one more field. While a hub is left alone, each process asks every shard itself.

**Test.** `TestTheHubPassesOnADegradedReplyThatNobodyCouldBetter`.
