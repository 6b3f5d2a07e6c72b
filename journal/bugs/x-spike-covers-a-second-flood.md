# One spike in an outage let a second flood pass unasked

**How it showed.** A flood ended during an outage. One sensor then spiked, which asked and was acknowledged. Minutes later the subregion flooded again, and nobody was asked. A model tester of the core promises found it, on real processes.

**Cause.** A quiet counts only if nobody has been asked since it began. The spike met no rule, so the quiet went on, but its ask counted.

**Fix.** An ask whose rule was not met no longer counts as one about that danger: after a quiet, a calm in a backlog, a time without readings, or a restore.

**Cost.** A second flood that grows before it meets its rule can ask twice.

**Test.** `TestASpikeInAnOutageCoversNoSecondFlood`.
