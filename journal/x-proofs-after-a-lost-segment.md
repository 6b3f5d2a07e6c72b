# Proofs of an hour whose segment is lost everywhere fail the full check

**How it showed.** The recorder's drill `beyond` wipes three neighbouring storage nodes and both control disks after history has been sealed. Some proofs about that time then fail
`levee verify --key authority.json`: the evidence gives other gaps than the signed answer. They pass with `public.json`, and the drill found no wrong row or `complete` in the answers.
It showed with each of the seeds 4460, 4462 and 4464, in two to four proofs.

**Cause.** Not traced. The proof may carry batches that tell of slots which the ledger has as silent.

**Fix.** None has been tried. It takes more failures than the promises allow, or perhaps the restore of a backup that lacks a segment.

**Test.** `tools/recorder/run.py beyond`, under P72.
