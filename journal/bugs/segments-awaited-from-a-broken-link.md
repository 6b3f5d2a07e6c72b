# A healed replica was `unavailable` for 18 s, waiting for segments

**How it showed.** In the recorder's `mixed` (seed 61207), a replica on an old disk caught up while what it sent was being lost. For 18 s after the heal it had "not yet read all the sealed history", and so had answers that another shard relayed from it.

**Cause.** It had asked its twin for the segments during the cut. It still heard the twin, so those requests stood until their timeout of 20 s, and filled every link's window. Requests to a storage node were already forgotten when its link was made anew. Those to a peer were not.

**Fix.** They are now, and are made again at the next heartbeat.

**Test.** `TestSegmentsThatWereAskedOfAPeerOverABrokenLinkAreAskedForAgainAtOnce`.
