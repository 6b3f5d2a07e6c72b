# A revoked sensor's reading was called lost in transit

**Seen.** In the drill `leader-faults-satellite` with seed 66911, a reading was taken while its sensor was being revoked, and got a receipt. Eleven answers said that primary and backup had signed that it never reached them. The gap, its band and the label were right.

**Cause.** A reply that matches the log counts as a denial of every slot that the ledger lacks. But the ledger ignores a revoked sensor's rows beyond the revocation's place in the log, so the reply can have the very row.

**Fix.** A revoked sensor's missing readings are `undetermined`, with the revocation as the reason. That is decided as the answer is made, so it also mends the denials that are already stored, and those from a replica that heard of the revocation at another time.

**Cost.** Those of its readings that really were lost in transit are no longer called so. Any of them could still have come from its flash after the revocation.

**Test.** `TestARevokedSensorsReadingIsNotCalledLostInTransit`.
