# A simulated captured node was never audited after a restore

**How it showed.** A model tester of the operator's tools restored a network whose scenario has a captured storage node, as `demo` does. That subregion stayed `unavailable`, long after the attack.

**Cause.** The attacker handed its honest node a copy of each inquiry without the era, which that refused.

**Fix.** It copies the whole inquiry, and clears only what it must not pass on.

**Cost.** None.

**Test.** `TestACapturedNodeIsAskedInTheInquirysEra`.
