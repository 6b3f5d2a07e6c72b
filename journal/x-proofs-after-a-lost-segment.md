# Proofs of an hour whose segment is lost everywhere fail the full check

**How it showed.** The recorder's drill `beyond` wipes three neighbouring storage nodes and both control disks after history has been sealed. Some proofs about that time then fail
`levee verify --key authority.json`: the evidence gives other gaps than the signed answer. They pass with `public.json`, and the drill found no wrong row or `complete` in the answers.
It showed with each of the seeds 4460, 4462 and 4464, in two to four proofs.

**Cause.** A proof carries the original batches that were kept as evidence. They also tell of readings that the ledger had only from the lost segment, and so lists as silent.

**Fix.** A proof leaves kept batches out while a segment nearby is lost, as it already did while one is unread.

**Cost.** Such a proof rests on the Authority's segments alone for sealed time.

**Tests.** `TestAProofHoldsThoughItsSegmentIsLostAndEvidenceOfItIsNot`, and `tools/recorder/run.py beyond` under P72.
