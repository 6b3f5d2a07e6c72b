# A12: Half of a subregion drowned behind a dead node, with no alarm

**How it showed.** With an end node out, the death of half its sensors raised no silence alarm. Behind a still more crowded detour, nor did the death of all. Two tests had been eased to allow it.

**Cause.** The bar was half of the sensors, plus the carried readings, and some of the dead are always last heard next door. A very crowded detour was not judged at all, for fear of saying "drowned".

**Fix.** A third that stay unheard for 5 minutes alarm, or half where the detour is most crowded. Nine tenths alarm after two slots, however crowded it is.
Behind the most crowded detours the alarm says only that they are unheard, and why. Both tests are as they were.

**Cost.** In subregions of over 900 m, a long outage can raise a silence alarm with nobody dead. It says that this is not known.
Two of six runs of `levee study drowning --only 'outage, nobody' --seeds 6` did, and none before: at the end of a levee of 1,000 m subregions, half the living were unheard for 5 minutes.
The checker allows that alarm only in those words, and only while the node is out.

**Tests.** `TestSensorsThatDrownBehindAnOverloadedDetourAlarm`, `TestCutOffControlsAlarmClosesAndHidesNoOutage`. `TestADetourDrownsNobody` is unchanged.

**Failed try.** At first those unheard sensors made a cluster with one straggler next door, and the alarm spread there at the repair. `TestACrowdedDetoursSilenceDoesNotSpreadAtTheRepair` shows it.

**An independent try** traced the run that no longer alarmed to [an older bug](x-patch-with-guessed-places.md). It also tightened the checker, which let such an alarm pass though every reading had found a witness.
