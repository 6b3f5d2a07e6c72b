# Later enrolments hid a small flood in a backlog

**Found by** a model that read the fixes. A model that tested the core showed it on real processes, in four runs of six. With the fix, five runs of five of that case raise the `action` alarm.

**How it showed.** Four fifths of a subregion's sensors were retired, and four of the rest read 110 kPa for two minutes while nothing was judged. The retired were enrolled two minutes later. The backlog then raised no alarm, though it did without the enrolments.

**Cause.** One look covers ten minutes, and fitted the default rules' counts to the sensors at its end.

**Fix.** A look is divided where the count changes, so each window has the counts of its own time.

**A first fix** took the fewest in the whole look. A model that tested it found that a time with nobody in service then stretched every window to 12 minutes, and a later flood got `warning` for `action`.

**Cost.** A look tries its rules once more for each change of the count, at most every 20 s.

**Tests.** `TestLaterEnrolmentsHideNoFloodInABacklog` and `TestEarlierRetirementsLowerNoFloodInABacklog`.
