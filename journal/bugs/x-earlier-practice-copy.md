# A practice copy that an earlier release had restored could give the real network orders

**How it showed.** A model tester of the fixes restored a copy with 0.3.0, and upgraded. `levee sensors revoke 4 --dir practice` was carried out by the real network.

**Cause.** That release's `cluster.json` has no `era`, so the client named none.

**Fix.** If the file has none, `client.ReadConfig` takes the era from the revisions in the same directory, the root's or a control process's. Every command and Go program goes through it.

**Cost.** The client reads those files when it opens a network that has no era.

**Test.** `TestACopyRestoredForPracticeCannotTouchTheRealNetwork`.

## Its machines

**How it showed.** Reading the fix showed that the copy's `network.json` has no era either. On real processes, one storage machine of such a copy took the real node's place at the radio, and 36 of 40 answers were `unavailable`.

**Fix.** A directory whose manifest names no era takes it from its revisions. Its supervisor writes that into `cluster.json`, and names it to the switchboard, which knows its own in the same way.
A radio may not know its own, and must serve a real network that 0.3.0 restored. So such a caller names its era to a radio by a second protocol, and is refused while the same process of no era is linked. The real one always displaces it.

**Cost.** One more protocol name in the handshake with a radio. Opening a share with no era reads one process's keys and revisions.

**Tests.** `TestAMachineThatAnEarlierReleaseRestoredGetsALineOnlyInItsOwnNetwork`, `TestACopyThatAnEarlierReleaseRestoredDisplacesNobodyAtARadio`.

**What failed.** My first version looked for the real node among the links that carry messages. A radio's are streams, which only the run on real processes showed.

**What cannot be mended.** Two things that 0.3.0's restore wrote say nothing of it, so no release can tell them from the real network's.

- A `cluster.json` that was copied away alone is the real network's, byte for byte.
- The share of a machine with only radios and sensors differs only in having its certificates issued again, as the share for a replaced machine has.

Delete such a copy, and restore it again with this release.
