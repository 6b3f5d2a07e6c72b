# A band that the ledger had dropped kept a log from being sealed

**How it showed.** A captured sensor sent three reports dated 90 minutes back, each with a band for its present slot. Its primary's originals were never deleted again, even after it was revoked. A model tester of the bounds found it, on real processes.

**Cause.** The ledger drops a band that is over an hour ahead of its report. The check before deletion still waited for a segment to hold that band, and stopped there.

**Fix.** One rule says what the ledger leaves out, and the check asks it. Such a batch goes whole into a segment, like one that tells of a distant place, since an earlier release's ledger may have a gap that rests on it.

**Cost.** Those batches are kept whole for the retention.

**Test.** `TestABandFarAheadOfItsReportDoesNotKeepItsBatchUnsealed`.
