# A small drowning behind a dead node waited for the repair

**Found by** a model that read the manual against its promises, and by `levee study drowning`.

**How it showed.** Behind a dead node, a drowned patch of 30 or 150 m raised no alarm until after the repair, though every other report came through. In one run nine tenths took 152 s, where 0.5.0 took 76.

**Cause.** A detour was trusted only for a mass silence, however well it worked. In the slow run, 183 drowned and 178 were last heard in the subregion, against a bar of 180. So chance in the radio decided it.

**Fix.** A sensor counts as lost if the detour and its neighbours are seen to be clear, and reports come from both sides of it. The bar for any detour is five sixths.

**Why those.** In 179 simulated outages with nobody dead, of 40 to 200 sensors in 250 to 1,000 m, with dead and cut-off nodes and with floods:

| Rule | Outages in which it would have alarmed |
|---|---|
| Three silent, with the path clear | 16 of 179 |
| The same, side by side, with reports from both sides | 8, all with no witness or one. The fix needs two |
| Three side by side with reports from both sides, however lossy the path | 16 of the study's 29 |
| The same, unheard for 5 minutes | 4 of 29 |
| Five sixths silent, and nine tenths | 5 of 29 each |

**What stays.** Behind a detour that sheds reports, the living fall silent in patches just as the dead do, and up to all of them. So a small drowning there still waits, and a mass silence still alarms as "unheard" with nobody dead. Either could be had only at the price of the other.

**The gain.** In `levee study drowning --seeds 3 --only 'outage,'`, four of 12 drownings alarm minutes sooner: after 61 s for 539, 44 for 376, 169 for 367 and 257 for 387. None is later, and none of the 15 runs alarms with nobody dead.

**The drill `drowned`** with seed 66977 breaks P17 for another reason. It kills 70 of a subregion's 100 sensors, and the node then reaches none for 10 s. That is [the lull of a sparse subregion](w19-radio-cut-in-a-sparse-network.md), which looks like a cut.

**A replaced test.** `TestADetourThatLosesAFewSensorsForLongDrownsNobody` stranded sensors behind a clear detour, and wanted no alarm. Those leave no trace, and `TestStrandedSensorsBehindAClearDetourAlarmJustAsTheDeadDo` shows that they alarm at the same instant as the dead. The test now strands the same sensors with one witness, and with the usual witnesses behind a detour that loses nine reports in ten. The second case fails if the rule does not ask for a clear path. `TestADetourThatShedsAFewSensorsForLongRaisesNoAlarm` has a detour that is overloaded.

**Tests.** `TestAFewThatDrownBehindAClearDetourAlarmAtOnce`, `TestNineTenthsThatDrownBehindACrowdedDetourAlarmAtOnce`, `TestKnownIssueAFewThatDrownBehindALossyDetourWaitForTheRepair`, `TestKnownIssueTheLivingBehindACrowdedDetourRaiseASilenceAlarm`.
