# In a wide outage, the console stayed on a blind replica

**How it showed.** Most storage was out, so both replicas called themselves not ready. The page's replica then got a wrong clock, or was cut in one direction. The page showed no danger, or no `complete` part, while the twin had both. A model tester of the clients found it.

**Cause.** Among unfit processes, the page passed over one with no `Levee-Doubts`, which is the best kind. And a replica that could hear but not send had the same doubts as its twin.

**Fix.** No doubts count as the least. A process that no storage node and no replica answers has a doubt of its own, less grave than hearing nobody at all.

**Cost.** None.

**Tests.** `TestInAWideOutageTheConsoleLeavesTheBlinderReplica`.
