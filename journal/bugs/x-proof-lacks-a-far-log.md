# Beside an outage, an honest proof failed `levee verify`

**How it showed.** With three storage nodes cut off, 28 of 78 proofs of the healthy subregions beside them failed: "the gap of sensor 279 was removed". A model tester of the clients found it, on real processes.

**Cause.** A sensor that could have come to the subregion had walked the other way, and was heard of only by a detour, four logs off. The ledger knew that. The proof took batches only from three logs on each side, so the verifier charged the sensor's silence to the subregion.

**Fix.** A proof also searches every further log that the process follows and that can tell of such a sensor. It takes only the batches that say something new of one.

**Cost.** Making a proof reads up to four more logs, and a proof has their nodes' keys.

**Test.** `TestAProofHasWhatAFarLogSaysOfASensorThatWasElsewhere`.
