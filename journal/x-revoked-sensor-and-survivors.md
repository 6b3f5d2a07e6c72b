# A survivor brings back no unsealed reading of a revoked sensor

**How it showed.** A model tester of the operator's tools revoked a sensor after a backup, restored, and started the survivors. The sensor's readings from before its revocation that had not been sealed stayed gaps. The label was honest.

**Cause.** The lost network had cut the chains, so survivors log those reports again in new batches. A revocation admits only the old positions.

**Not fixed.** These were weighed, and none was built.
- Admitting the sensor's reports by their dates lets whoever has it rewrite its past, which is what positions prevent.
- Admitting what a survivor marks as logged again gives the same power to a captured sensor together with a captured node.
- A sound way: the survivor shows its stray batches backwards from the revocation's head, so that each hash proves the one before. The control center enters what they say of the sensor, and vouches for it in proofs until it is sealed. That needs a new exchange, and a way to pass the rows to other replicas.

**Test.** `TestKnownIssueASurvivorBringsNoUnsealedReadingOfARevokedSensor`.
