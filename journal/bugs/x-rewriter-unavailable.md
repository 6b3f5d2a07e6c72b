# The simulated log rewriter left its subregion `unavailable`

**How it showed.** The independent audit's drill `attacks` found it, on real processes. After the node that runs `rewrite-log` was wiped, its subregion stayed `unavailable` to the end, where the manual says `suspect`. In the simulator it did so in half of the seeds.

**Cause.** The control center was right each time: a captured primary can always make its own subregion `unavailable`. The attacker did not mean to, and had four faults.

- Asked about the first history's heads, it signed for the second's, which answers nothing. Three audits in four failed so, in 0.3.0 too.
- With over four tips a status has a digest, and tips are listed in pages. It translated neither.
- A pushed batch that tells of sealed history is put off, and is let in by a fetch. It answered each fetch with the second history, so the first ended and nothing was confirmed again.
- Once its honest node had begun a new chain, it still hid the old chain's first history.

**Fix.** It signs for the heads that it was asked about, translates digests and pages, gives the first history while no backup confirms, and forgets its twins at a new chain. Pushing the unconfirmed batches again did nothing, since they are put off again.

**Cost.** None to a network. The attacker's lies are now audited four times as often.

**Test.** `TestANodeThatRewritesItsLogStaysSuspectThroughRestarts`. In 16 seeds of the drill's scenario, at most 1.6% of parts are `unavailable`, where it was up to 8.6%.
