# Proofs failed for readings that an earlier release's horizon let go

**How it showed.** A report dated far ahead is deleted unsealed, and stays in the ledger. A proof vouches for such rows only if a horizon says that it let one go. Those of `99ce283` never say so, and the proof did not verify.

**Fix.** At its first start on a store that has horizons, a process notes how far each subregion's unsealed pages reach. Until those are sealed, its proofs vouch for whatever their batches do not show.

**Cost.** The key `Ahead` in a control store. For some hours after an upgrade a proof checks each tag twice.

**Test.** `TestAProofHoldsWithAReadingThatAnEarlierReleaseLetGoUnsealed`.

**Who found it.** A model that audited the journal found it admitted there.
