# N1: bands dated years ahead stalled every replica

**How it showed.** One sensor listed bands for periods years ahead. Both replicas then held their lock for seconds at a time, through a revocation, a restart and an empty disk, and silence alarms stopped.

**Cause.** Each band made a page with a missing reading. Every second, the search for readings to challenge read all such pages from the disk. Storage checks only the date of the report that carries a band.

**Fix.** The search reads no page of a period that is not yet due, so what is already logged is harmless. The ledger also drops a band that is dated over an hour after its own report, and keeps the report. No control clock is consulted.
A ledger that was saved by an earlier release may have such bands, which no batch now shows to a verifier. Its proofs vouch for them until their pages are sealed.

**Cost.** Proofs are now of version 3. Earlier ones verify under their own rules. For the first hours after an upgrade, making a proof checks its batches' tags once more.

**Tests.** `TestABandFarAheadOfItsReportIsDroppedAndTheReportKept`, `TestPagesThatAreDatedAheadAreNotReadForChallenges`.

**Other tries, and what is left.** A bound of two periods was rejected: a sensor that wakes late makes a report whose witness records are later than its slot. Purging old ledgers was rejected too, since it would have to go by a clock.
A captured storage node can still log a captured sensor's reports with any date of their own. Each costs a page, and about 50 bytes in every later checkpoint, within the node's ration: `TestKnownIssueReportsLoggedYearsAheadSwellEveryCheckpoint`.
To drop them takes a clock, and a slow one would then lose true readings. A revocation's date could serve, but that needs a purge of pages and tracks that proofs agree with, which has not been tried.

**An independent try** went through bands dated back, carried digests and the dockets, saw both tests fail without the fix, and found nothing new.
