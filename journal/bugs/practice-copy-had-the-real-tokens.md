# A practice copy's token worked on the real network

**Who found it.** A model that audited the journal, as a cost of [an earlier fix](l09-practice-copy-takes-the-network.md).

**How it showed.** A copy's `cluster.json` has the real addresses. `curl` names no era, so with the token from that file it acted on the real network.

**Cause.** Every restore kept the built-in tokens, so that programs go on after a real one.

**Fix.** `levee restore --practice` rotates both in the copy. A request that names another era now gets 412 whatever its token, so the copy's commands still learn why they are refused.

**Cost.** A program that is pointed at a copy needs the copy's `cluster.json`. Named tokens are their holders' own, and work on both. A caller with a wrong token can find out when a network was restored.

**Test.** `TestACopyRestoredForPracticeCannotTouchTheRealNetwork`.
