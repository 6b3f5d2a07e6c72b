# W4: stored readings were called lost in transit

**How it showed.** A replica with a new disk listed as `lost-in-transit` readings that had been rows before.

**Cause.** It had read a witness record, but not yet the segment that held the reading, and challenged the holders. Their logs no longer had the sealed batch, so they signed a denial.
A challenge is also about the log only as far as the asker has read it, so one made early in catching up was denied too.
So was one about expired readings, from a replica that had been paused for longer than the retention.

**Fix.** No challenge is made until the primary has been read since it was last away, and none about a period that has expired, or whose segment is unread or lost.

**Cost.** Such gaps stay `undetermined` for longer, and for good if their segment is lost.

**Tests.** `TestNoChallengeIsMadeBeforeThePrimaryHasBeenRead`, `TestNoChallengeIsAboutAPeriodThatHasExpired` and `TestNoChallengeIsAboutAPeriodWhoseSegmentIsUnread`.

**An independent try** read when a challenge is made, and found nothing. Undoing the wait for the primary, or for segments, fails a test.

**A denial is of its moment.** A model that tested the real system saw a cut-off replica's marked answers call stored readings `lost-in-transit`. A reading can come after its denial, and a replica that cannot read the log does not learn of that.
The cause is now `undetermined` while the node is down or its log or the reading's sealed history is unread. So in an outage, earlier such gaps are `undetermined` too. That run was not repeated. `TestAReadingIsNotCalledLostInTransitWhileItsLogMayBeUnread`.
