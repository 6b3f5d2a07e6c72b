# A revocation erased a sensor's carried bands from the past

**Found by** a model that tested history and its figures.

**How it showed.** After a drowned sensor was revoked, its bands in past windows were silent gaps, and `latest --to` gave its calm reading.

**Cause.** Every carried digest of a revoked sensor was ignored, whenever it had come.

**Fix.** Its digests are refused where they come in from storage. Those taken before stay, and a replica can recall them, unless their slots are excused or logged.

**Cost.** The verifier of 0.5.0 rejects a proof that has such a band.

**Tests.** `TestARevocationTakesBackNoCarriedBandAndLetsNoMoreIn`.
