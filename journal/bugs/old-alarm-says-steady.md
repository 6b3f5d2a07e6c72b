# An old alarm says "steady" while its flood falls

**Found by** a model that tested the console.

**How it showed.** The danger signal said "steady", 115 s old, while the mean fell by 22 kPa a minute. In the test the mean has fallen by 55 kPa, and the rate is four minutes old. Its age is shown.

**Cause.** The signal shows the alarm's rate, which is recorded with its words. Those are renewed at a new peak, or else after a third of the alarm's age, up to ten minutes (`renewalDue` in `control/watch`). A fall makes no new peak, and nor does a rise below an earlier one.

**Fix.** The rate is looked at every 5 s, and the words are renewed when it has another direction. That takes 45 s since the last record, which bounds what a wavering rate writes.

**Test.** `TestAnOldAlarmDoesNotSaySteadyWhileItsFloodFalls`.
