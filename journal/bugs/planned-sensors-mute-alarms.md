# Thresholds counted the planned sensors, so retirements muted alarms

**Found by** a model that read the code, models that tested the sensors and the alarms, and the drill `drowned` with seed 66977.

**How it showed.** With 70% of a subregion retired, the rest drowned behind a dead node, and no alarm had come after 15 minutes. A flood of a fifth of the rest met no default rule. A danger never ended once its dead sensors were retired.
With none retired, 59 of the 88 sensors behind a dead node drowned, and the alarm waited for the repair. Sensors that had died before an outage counted as calm in it.

**Cause.** A dozen places took a subregion's number of sensors from the plan.

**Fix.** They take it from `Ledger.InService`. The default rules get the counts of a subregion that was planned so small. Where that needs a longer window, the planned rule stays too, so no alarm is later than `levee rules` says. A danger whose place is no longer heard stays open, and says so.
A detour goes by the sensors that were last heard there. In an outage's first two minutes, a lossy one alarms for half of them, where it took two thirds. Losses next door had muted it altogether, and now count like its own for that time. Sensors that were found dead on a clear path are left out of an outage's unheard.

**Why half.** With the drill's faults, 61 to 95 of about 100 were silent after 79 s, in 11 simulated seeds. In the twelfth, losses next door muted 73. With nobody dead, at most 36% were silent in the first two minutes, and 69% later, in 72 outages of subregions with 50 to 200 sensors.

**What failed.** At first a danger's end went by the sensors in service when it opened. To retire those that had drowned in it then still did not end it.

**Cost.** In the 80 runs of `levee study drowning --seeds 4`, 13 alarmed with nobody dead, against 12 with 0.5.0. Of those, 0 said that sensors had stopped, against 0. The outcomes differ in 23 runs. That study retires nobody, and the new build had other fixes too.
Four alarms moved by over half a minute. Nine tenths in an outage took 42 s for 144. But three in floods came later: 102 s for 36, where a needless alarm had come before; 147 for 105; and 152 for 76. [They were traced later](small-drowning-behind-a-dead-node.md).
A subregion that retirements have made sparse got a sparse one's patience, which [was undone](retiring-delayed-alarms.md).

**Two remainders.** A process that restarted in an outage no longer knew which sensors were dead before it. A silence's records now list them, at about 3 bytes each: `TestARestartInAnOutageForgetsNoneOfTheDead`.
And a place's rate took a period for thin by the planned number, so it left out the start of a flood among the few in service: `TestAFloodAmongTheFewThatAreNotRetiredHasItsRate`.

**Sensors that had roamed.** A model that tested the core found that the dead still thinned a share at the default `roam`: "53 of about 330", for about 60 of 169. The tests had `roam: 0`.
The dead are listed where they were last heard, and were taken from a count by home. Now those next door are taken from it too. And if more were lost in a place than it has lost of its own, dead or retired, the unheard go by the place: `TestLostSensorsThatHadRoamedThinNoShare`.
That was not enough: real processes then said "36 of about 271", for 41 of 134. With 70% dead the path does not stay clear, so few were listed as dead at all. Now all are that were lost while their node listened, until they are heard or carried: `TestTheDeadOfAThinnedLeveeKeepNoOutagesFloodFromAction`.
That costs a share that is too high where some were only cut off, or the living have walked in again: "about 105" in three simulated seeds, for about 120.
The next such model had a node dead two subregions away: "23 of about 359", for about 110, and no `action` until the repair. Sensors that worn relays could account for were counted in the silence alarm, but not listed as dead.
They are now listed too, if their own node has listened ever since they were heard: `TestTheDrownedNearADeadNodeKeepNoOutagesFloodFromAction`.
The first try listed whoever was lost. That made the next bug come four minutes sooner.

**The living, taken for dead.** The same model cut three nodes from their radios. After five minutes a seep of 12% called for action, as "48 of about 237" for about 400, since a node that hears nothing counts as listening.
Nobody is now listed who fell silent before a cut of the radio, until it has been over for a period and the `lag`. A lull of under half a period is no cut. `TestACutOfTheRadioMakesNoSeepCallForAction`.
At first that was always five minutes, and a model that tested the fix hid a drowning's dead behind a cut of 35 s. The second try waited two slots and the cut's own length, and the next such model did the same with a cut of two minutes. It also restarted the replicas during a cut, and they read the recorded dead only where no node listened. They now always do. `TestACutOfTheRadioHidesNoneOfTheDeadFromAnOutagesFlood`.

**Two more ways to count readings that nobody took,** from the same model. A sensor that died within a rule's window had its later slots counted as calm, so a rule over 10 minutes raised nothing in an outage.
The dead are now those last heard before the newest band, and what they did read is no longer taken for the living's: `TestThoseThatDiedWithinARulesWindowThinNoShareInAnOutage`.
And a dense subregion was counted by its own sensors, though a quarter had walked out. The unheard are now as many as were there when its `node-down` opened, if that is fewer by more than chance: `TestThoseThatHadWalkedOutOfADenseSubregionThinNoShareInAnOutage`.
The present count will not do, since in an outage only those that walk out are heard. At first any lower count stood, and a model that tested the fix had a seep of 14% among 70 sensors call for action.
It also found the mirror image: a sparse subregion fills up, and 12% was "26 of about 129", for over 300. A higher count now stands, up to the densest nearby: `TestThoseThatHadWalkedIntoASparseSubregionCountInAnOutage`.
That bound left out spares, and at first it also lowered the count, so a reinforced subregion's 14% called for action: `TestSparesThatReinforceASubregionCountInAnOutage`.

**Open, with no fix tried.** A dense subregion that goes on emptying during an outage still has too low a share. Nothing is heard there but the alarming readings. `TestKnownIssueThoseThatLeaveADenseSubregionDuringAnOutageThinItsShare`.
A sparse one that fills up while only its own node is out has too high a share once its neighbours follow: `TestKnownIssueThoseThatEnterASparseSubregionDuringAnOutageAreNotCounted`.
At a repair the alarming rows come first, and the unheard are no longer counted once no reading is only carried. On real processes, a seep of 14% among 300 sensors then called for action, as "68 of 224" for 495, in 3 runs of 3. Six simulated repairs did not show it, so it has no test.

**Tests.** `TestRetiredSensorsMuteNoDrowningBehindADeadNode`, `TestMostOfThoseBehindADeadNodeDrowningAlarmsAtOnce`, `TestTheDefaultRulesCountTheSensorsInService`, `TestRetiringTheDeadEndsADangerUnlessItsPlaceIsUnheard`, `TestSensorsThatDiedBeforeAnOutageThinNoShare`.
