# A node that hides stays `unavailable` after a short break of all replicas

**Found by** a model that tested the console. Open, and no fix was tried.

**How it showed.** After both control processes were down for 6 s, a node that played `hide` stayed `unavailable`, where it had been `suspect`. The answer's summary no longer spoke of misbehaviour.
In virtual time a break of 6 s did not show it, one of 21 s did in some runs, and one of 33 s did. The misbehaviour alarm stays open, and the part's reason names the cheat.

**Cause.** What a primary logs while no control process listens is on no backup, and the cheat does not hand it over. Nobody can vouch for those batches, and [`unavailable` outranks `suspect`](../kept-back.md). The summary goes by the label alone.

**What a fix needs.** A second holder for those batches. The milder label alone would vouch for a log that nobody has read.

**Test.** `TestKnownIssueAHidingNodeStaysUnavailableAfterAShortBreakOfAllReplicas`.
