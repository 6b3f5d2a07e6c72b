# Later enrolments hid a small flood in a backlog

**Found by** a model that read the fixes. A model that tested the core showed it on real processes, in four runs of six. With the fix, five runs of five of that case raise the `action` alarm.

**How it showed.** Four fifths of a subregion's sensors were retired, and four of the rest read 110 kPa for two minutes while nothing was judged. The retired were enrolled two minutes later. The backlog then raised no alarm, though it did without the enrolments.

**Cause.** One look covers ten minutes, and fitted the default rules' counts to the sensors at its end.

**Fix.** It fits them to the fewest that were in service during it.

**Cost.** In the look that holds an enrolment, the later windows have the lower counts too. Their shares still apply.

**Test.** `TestLaterEnrolmentsHideNoFloodInABacklog`.
