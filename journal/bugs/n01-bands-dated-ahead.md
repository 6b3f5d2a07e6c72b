# N1: bands dated years ahead stalled every replica

**How it showed.** One sensor listed bands for periods years ahead. Both replicas then held their lock for seconds at a time, through a revocation, a restart and an empty disk, and silence alarms stopped.

**Cause.** Each band made a page with a missing reading. Every second, the search for readings to challenge read all such pages from the disk. Storage checks only the date of the report that carries a band.

**Fix.** The search reads no page of a period that is not yet due, so what is already logged is harmless. The ledger also drops a band that is dated over an hour after its own report, and keeps the report. No control clock is consulted.
A ledger that was saved by an earlier release may have such bands, which no batch now shows to a verifier. Its proofs vouch for them until their pages are sealed.

**Cost.** Proofs are now of version 3. Earlier ones verify under their own rules. For the first hours after an upgrade, making a proof checks its batches' tags once more.

**Tests.** `TestABandFarAheadOfItsReportIsDroppedAndTheReportKept`, `TestPagesThatAreDatedAheadAreNotReadForChallenges`.

**Other tries.** A bound of two periods was rejected: a sensor that wakes late makes a report whose witness records are later than its slot. Purging by a control clock was rejected too.

**Reports with any date of their own.** A captured storage node can log those for a captured sensor. Each cost a page that never expired, and about 50 bytes in every later checkpoint. So before a checkpoint the ledger forgets the slots that are 30 days ahead of both the time on which deleting rests and most of the roster's reports.
A slow clock alone cannot do that to a true reading. What is nearer stays, and costs no more than a cheat can list of the past. While no time is agreed, nothing is forgotten. `TestSlotsDatedYearsAheadAreForgottenAndNoOthers` shows it.

**An independent try** went through bands dated back, carried digests and the dockets, saw both tests fail without the fix, and found nothing new.
