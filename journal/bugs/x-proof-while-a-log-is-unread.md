# A replica that was still reading the logs signed a proof that did not verify

**How it showed.** In the recorder's drill `cheats`, with seed 8301 on a starved machine, a wiped replica proved an `unavailable` answer, and the verifier charged a silence to one more subregion. The model that ran the check of the promises found it.

**Cause.** The ledger knew where a sensor had been, and no batch that the process held said so. An accusation in the office log tells of a withheld reading before its log has been read. A test of that gives the same failure; the drill's own record was not kept.

**Fix.** While one of its logs is unread, a proof carries what only the ledger knows in a segment of its own, as it does for reports that were deleted early.

**Cost.** Such a reading rests on the control center's signature, and not on its sensor's tag.

**Test.** `TestAProofHoldsThoughOnlyAnAccusationTellsWhereASensorWas`.
