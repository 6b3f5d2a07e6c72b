# A new control disk charges a long-silent sensor to more subregions

**Found by** a model that audited the journal.

**How it showed.** A window that was `complete` has a silent gap.

**Cause.** The process has not read the sensor's last report, or that has expired. So the sensor can have been anywhere in its reach.

**Fix.** When a silence's last report becomes old enough to be sealed or to expire, the control center files that place in the office log of the sensor's home. A new disk reads those logs before it answers.
A recorded place accounts for no slot, so it can earn no `complete` for a reading that is unread or lost. It only narrows the silence after it. A proof carries the places that it used.

**On real processes,** three fixed sensors died in the middle one of three subregions, and both control disks were wiped once their reports had expired. Before the fix all three parts then had gaps. Now only the middle one has.

**Rejected.** Calling the part `unavailable` would hide true labels near every dead sensor: for the whole refill where sensors do not move, and for minutes after it with a short retention. Adding the place to the sensor's track would account for a slot that has no row.

**Cost.** One record for each subregion and period in which such a silence passes that age, from each replica, kept for good. So a place is filed only if it narrows the charge of a slot that can be asked for without its report.
0.5.0 passes over the record, and refuses a proof whose answer rests on one.

**Tests.** `TestANewDiskKnowsWhereASensorFellSilentThoughTheReportHasExpired`, `TestANewDiskKnowsWhereASensorFellSilentThoughTheReportIsUnread` and `TestARecordedPlaceAccountsForNoSlot`.

**A model that read the fix** found that a replica which had been away beyond the retention would record a stale place again in every period, since a later one had pushed it out of memory: `TestAPlaceThatALaterOneHasReplacedIsNotRecordedAgain`.

**In the recorder.** `jammed` with seed 61207 once had such a gap, under 3 s after both control disks were wiped. Nothing expires in that drill and its window is sealed, which is the case of the unread report. That record is gone, so the match is by reading.
The recorder had also excused these gaps once a report had expired. That excuse is removed, and `jammed` and `expiry` pass with that seed.

**Honest proofs then failed** near a slow sensor that had died on digests, as a model that tested the operator's tools found. Neighbours' reports in the proof brought digests of it that had come too late for the answer's ledger. In the verifier's track they parted the last recorded digest from the reading before it, so the silence was charged next door. A recorded place now has the earlier ones whatever the track holds, and a proof lists them: `TestAVerifierGoesByTheRecordedPlacesWhateverExpiredDigestsItSees`. A digest that comes after it has expired, and is later than every recorded place, would by the code still mislead the verifier. No run has shown that.
