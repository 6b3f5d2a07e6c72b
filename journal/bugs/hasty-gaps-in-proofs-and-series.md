# Proofs and series had gaps that were newer than `lag`

**Found by** the campaign, with seed 66501042, and a model that read the code.

**How it showed.** In the seed a slot that was 6 s old was a silent gap. It shrinks to two faults: one site turns slow, and the other's replica restarts just after it has offered a watermark.

**Cause.** The slow replica makes the parts without the log next door. [Only queries](watermark-of-another-replica.md) were then asked again, and not proofs, series or the simulator's queries. A series also counted as missing the slots that a query of a dead node has pending.

**Fix.** Proofs and the simulator ask again by the same test, `query.Hasty`. A series is [asked again too](series-ends-a-lag-ago.md), and its steps count up to the same time as a query.

**What failed.** At first every series that reached into another shard kept the earliest watermark, and so ended `lag` ago.

**Tests.** `TestNoProofOrSeriesHasAGapThatIsNewerThanLag` and `TestAStepMissesNoSlotThatItsQueryHasPending`.
