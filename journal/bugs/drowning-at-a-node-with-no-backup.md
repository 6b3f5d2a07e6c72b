# A drowning at a node with no backup raised no alarm

**Found by** a model that tested the core.

**How it showed.** Storage 2 and 4 were dead, and 3 gave all its rows on time. Up to 95% of its sensors then drowned, and no silence alarm came in 9 minutes. With two subregions, one dead node was enough.

**Cause.** A node that reaches no backup makes its part `unavailable`, and was therefore taken for one that does not listen. But it hears and logs everything, and only gives no receipts. Nor was there a detour to judge by, since its neighbours were the dead ones.

**Fix.** It counts as listening. Sensors that may have walked next door still get the five minutes that any outage nearby gives them.

**Cost.** Sensors that get no receipt send again, so a crowded radio can raise a silence alarm there. The test has none in six minutes with nobody drowned.

**Test.** `TestADrowningAtANodeWithNoBackupAlarms`.
