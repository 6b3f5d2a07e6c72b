# A machine that was started just after a kill failed for its own port

**How it showed.** CI failed once on a busy machine. A test killed `levee up` and started it again, and a control process found its address in use.

**Cause.** The likely one, since it did not repeat: the killed machine's own control process had yet to end, as with a store's lock.

**Fix.** A process waits up to 8 s for its port.

**Cost.** A port that another program has is reported 8 s later.

**Test.** `TestAProcessListensOnceADyingOneHasLetGoOfItsPort`.

**A control process's port** had no such wait, since the supervisor opens it. A model tester of the fix showed that on real processes, by making the old process die slowly. It waits too now.
On one machine it does so only after a kill, so that a second network still takes other ports at once. `TestAControlProcessKeepsThePortThatItsDyingPredecessorHas`.
