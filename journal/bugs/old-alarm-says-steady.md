# An old alarm says "steady" while its flood falls

**Found by** a model that tested the console. Open, and no fix was tried.

**How it showed.** The danger signal said "steady", 115 s old, while the mean fell by 22 kPa a minute. In the test the mean has fallen by 55 kPa, and the rate is four minutes old. Its age is shown.

**Cause.** The signal shows the alarm's rate, which is recorded with its words. Those are renewed at a new peak, or else after a third of the alarm's age, up to ten minutes (`renewalDue` in `control/watch`). A fall makes no new peak, and nor does a rise below an earlier one.

**What a fix needs.** A renewal when the direction changes, with a bound on the records that a wavering rate would write.

**Test.** `TestKnownIssueAnOldAlarmSaysSteadyWhileItsFloodFalls`.
