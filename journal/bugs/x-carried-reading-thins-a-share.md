# One carried reading made the dead count as calm

**How it showed.** With most of a subregion's sensors dead, four of four logged readings were beyond the limit. One carried digest in that window made a rule with a `share` unmet. A model tester of the alarms found it by reading, and a test showed it.

**Cause.** Only alarming readings are carried, so each brings the subregion's unheard slots with it as calm ones. Those were counted by the roster, dead and retired sensors too.

**Fix.** A rule is also met if the logged readings meet it by themselves, across a border too. Retired sensors are left out of the unheard, unless spares have taken their place: a model tester of the fix replaced most of a subregion's, and at first got a false alarm in an outage.

**What failed.** At first the logged readings always counted by themselves. But alarming ones go first in an outage, and the next tester had a steady 12% seepage raised to `action`: in 2 of 6 simulated outages under a rule of 25%.
They now count alone only while they have four readings beyond the limit for each that was carried, and none of the six alarms. `TestWhatIsLoggedOfAnOutageMeetsNoShareByItself`.

That left a miss, which the next tester found by reading: where few sensors live, two or three carried readings undid the rule again, with no outage at all. They now count against the logged ones only if the subregion's node is not well, or its last outage may still be draining. `TestCarriedReadingsUndoNoShareWhileTheNodeWorks`.

**Cost.** A window with a carried reading may be judged twice. Inside an outage, dead sensors that are not retired still count as calm, as every unheard one does.

**Tests.** `TestACarriedReadingNeverUndoesWhatTheLoggedOnesMeet`, `TestCarriedReadingsBringNoRetiredSensorsWithThem`, `TestASpareTakesARetiredSensorsPlaceAmongTheUnheard`.

**Spares that replace nobody** were left out of the share, so 40 of them beside 60 sensors made 30% look like half, and raised a false alarm in an outage. A model tester of the core promises found it, on real processes. They now count: `TestASpareTakesARetiredSensorsPlaceAmongTheUnheard`.
Revoked sensors still counted as in service, as the same tester found by reading, and so thinned it. They no longer do.
