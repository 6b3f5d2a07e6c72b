# A woken replica's honest proof failed `levee verify`

**Found by** the drill `retention`, with seed 66977.

**How it showed.** After a pause of longer than the retention, the evidence gave 41 more gaps than the answer.

**Cause.** The logs had expired by the twin's horizons, and the ledger had not. It placed silent sensors by reports that the proof could not show, and gave sightings only for what was below its own floor.

**Fix.** If such a report may have expired, the proof has it in a signed segment, as it does for other rows that no batch shows.

**After sealing too.** A model that checked a record against the promises found the same after an absence of 40 s. The replica had deleted batches that its twin had sealed, and had yet to fetch their segments. The rule now covers any report that may have been sealed or expired.

**Cost.** Such a proof checks all its reports' tags once more.

**Tests.** `TestAProofHoldsAfterAPauseOfLongerThanTheRetention` and `TestAProofHoldsWhileAReturningReplicaLacksWhatItsTwinSealed`.
