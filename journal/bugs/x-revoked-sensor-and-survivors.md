# A survivor brought back no unsealed reading of a revoked sensor

**How it showed.** A model tester of the operator's tools revoked a sensor after a backup, restored, and started the survivors. The sensor's readings from before its revocation that had not been sealed stayed gaps.

**Cause.** The lost network had cut the chains, so survivors log those reports again in new batches. A revocation admits only the old positions.

**Fix.** A survivor keeps the old batches up to a revocation's position, and shows them to the control center backwards, so that each hash proves the one before. The control center puts the sensor's readings in small segments, from which replicas and proofs have them.

**Not done.** Admitting the sensor's reports by their dates lets whoever has it rewrite its past. Going by a survivor's word, or by a batch's number, gives that power to a captured sensor together with a captured node.

**Cost.** Those batches cross the link once more, both ways, one at a time, and each reading waits up to 20 s: some hours by default. No other reading waits for them. A storage node's store has one more table.
Of a reading that was only witnessed, the band does not come back, so its gap is silent.

**Test.** `TestASurvivorBringsARevokedSensorsEarlierReadingsAndNoOthers`.
