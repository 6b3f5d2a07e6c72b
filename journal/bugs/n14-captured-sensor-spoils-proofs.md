# N14: a captured sensor spoiled honest proofs, and junk swelled them

**How it showed.** After one sensor gave two places, or over 32 versions of a slot, `levee verify` rejected the Authority's proofs. A neighbour's junk grew a proof from 3 kB to 17 MB.

**Cause.** The ledger kept the first versions to arrive, and the verifier reads them in another order. A proof took every batch that named one of its periods, with no tag checked.

**Fix.** Of a slot's versions the ledger keeps the lowest 32, and places the sensor by the westernmost. A proof takes a batch of its window only for a genuine reading or band that it lacks.

**Cost.** Making a proof checks its batches' tags. A row beyond the 32nd version of a `suspect` slot can be taken back.

**Tests.** `TestAProofHoldsWhicheverOfTwoPlacesCameFirst`, `TestAProofHoldsWhicheverOfManyVersionsCameFirst`, `TestJunkAndReplaysAddNothingToAProof`.

**Other tries, and what is left.** A node that also has a captured sensor can still put one new version in each batch of junk, and so can one that replays the report which bounds a silence. Its ration limits both.

**No fix is possible** for the row that is taken back, while a slot's rows are bounded. A version that comes alone must be a row. Replicas, new disks and verifiers read the versions in different orders, and must agree. So if no row were ever taken back, every version would be one, and a slot has 16 million.

**A fix for the swelling was designed, and not built.** The Authority could vouch for what a batch adds, and leave the batch out. But a cheat can pad a batch with genuine replays, and can add witness records in place of versions.
So only the share of a batch that the window needs tells it from an honest one, and an outage's backlog has as small a share. Proofs of outages would then lose the nodes' signatures and the sensors' tags.

**Still open,** as `TestKnownIssueASlotsThirtyThirdVersionTakesARowBack` and `TestKnownIssueACapturedNodeWithACapturedSensorSwellsAProof` show.
