# N14: a captured sensor spoiled honest proofs, and junk swelled them

**How it showed.** After one sensor gave two places, or over 32 versions of a slot, `levee verify` rejected the Authority's proofs. A neighbour's junk grew a proof from 3 kB to 17 MB.

**Cause.** The ledger kept the first versions to arrive, and the verifier reads them in another order. A proof took every batch that named one of its periods, with no tag checked.

**Fix.** Of a slot's versions the ledger keeps the lowest 32, and places the sensor by the westernmost. A proof takes a batch of its window only for a genuine reading or band that it lacks.

**Cost.** Making a proof checks its batches' tags. A row beyond the 32nd version of a `suspect` slot can be taken back.

**Tests.** `TestAProofHoldsWhicheverOfTwoPlacesCameFirst`, `TestAProofHoldsWhicheverOfManyVersionsCameFirst`, `TestJunkAndReplaysAddNothingToAProof`.

**With a captured sensor too,** a node could put one new version or witness record in each batch of junk. So could one that replayed the report which bounds a silence.
A first design left out batches of which the window needs little, but an outage's backlog looks the same. A batch is now charged to the sensor whose word made it wanted. What one says of a period brings in 2 batches with versions, and 16 with anything else.
If any is left out, the proof is made again, and the Authority vouches for what the ledger has beyond the batches. `TestACapturedSensorsVersionsBringNoJunkIntoAProof` and `TestNothingThatACapturedSensorSaysSwellsAProofWithoutEnd`.

Such a proof takes twice as long, and its further versions and witnesses rest on the Authority's word. A captured node can still pad each batch that a proof needs, up to a batch's size, so the bound grows with the window's reports.

**No fix is possible** for the row that is taken back, while a slot's rows are bounded. A version that comes alone must be a row. Replicas, new disks and verifiers read the versions in different orders, and must agree. So if no row were ever taken back, every version would be one, and a slot has 16 million.

**Still open,** as `TestKnownIssueASlotsThirtyThirdVersionTakesARowBack` shows.
