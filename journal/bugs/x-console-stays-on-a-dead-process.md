# The console said "No contact" while an unfit process answered

**How it showed.** In a wide outage both replicas were not ready, and the page's replica was killed. The page showed "No contact" and "Unknown", while the survivor listed a danger alarm. So it did when only one process of two shards ran. A model tester of the console's fixes found it, on real processes.

**Cause.** The page weighed the replies of unfit processes only against an unfit one in use. If that one did not answer at all, it threw them away. A [severed](x-replica-severed-from-a-shard.md) process counts as unfit here, and the last that runs always is severed.

**Fix.** Any process that answers, and has not been removed, is better than one that does not. The page takes the one with the least doubts.

**Cost.** One missed reply can move the page to an unfit process. It says so, and moves on by the usual rules.

**Test.** `TestConsoleLeavesADeadProcessForOneThatIsUnfitOrSevered`.
