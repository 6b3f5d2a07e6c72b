# W19: a radio cut showed late in a sparse network

**How it showed.** The brief says that a node which is cut off is `unavailable`. With fewer than 16 sensors in its range, a cut from only the radio took from 9 s to ten minutes to show. Its slots were gaps meanwhile.

**Cause.** Few neighbours often all walk out of range, which looks just like a cut, so the limit grew as they fell.

**No rule has both.** A node hears nothing in either case, and sensors get no receipt in either. So whatever shows every cut in 3 s also shows every such lull, and those are e<sup>−*n*</sup> of the time with *n* neighbours.
The choice is between the promise and the guard that at most 0.1% of healthy parts are `unavailable`. A first fix kept the guard, and gave 2.5 s only from 8 neighbours.

**Fix.** The promise wins from 4 neighbours on: 2.5 s hold, and the checker demands the same. A node that reaches no sensor is cut off, whatever the reason. Only answers and the status take a lull for a cut.
Alarms, audits and the detector wait for as long as before, since they would otherwise call the node faltering, and excuse its drops.

**Cost.** Healthy parts that are `unavailable`, in `levee sim storm --subregions 10 --for 15m --seeds 4 --set queries.rate=5 --set layout.sensors=N`:

| Sensors (neighbours) | Before | After | Parts `complete`, before and after |
|---|--:|--:|--:|
| 60 (12) | 0.008% | 0.003% | |
| 40 (8) | 0 | 0.007%; 0.03% with other seeds | |
| 40, with 30% loss in bursts of 20 s | 0.04% | 0.18% | |
| 30 (6) | 0 | 0.29% | 14.9%, 14.7% |
| 20 (4) | 0 | 1.6% | 0.7%, 0.6% |
| 10 (2), with 2.5 s | 0.8% | 16% | 0.4%, 0.4% |

The last four miss that guard. With 30 sensors or fewer, few parts were `complete` to begin with. None of those three raised a `node-down` alarm, and their first battery lasts up to 1% less.

**Undone below 4 neighbours.** At first 2.5 s held at any density. With two neighbours, a healthy subregion was then `unavailable` a sixth of the time, and the two reproductions of N3 and N4, which run at that density, failed for that alone.
There the limit is as long as before. The design promises 3 s only at the default density, and until a cut shows its slots are gaps. `TestKnownIssueARadioCutShowsLateAmongFewerThanFourNeighbours`. The price from 4 to 8 is a known issue too: `TestKnownIssueASparseSubregionIsAtTimesUnavailableWithNoFault`.

**Tests.** `TestARadioCutShowsIn3SecondsAmongEightNeighbours`, `TestARadioCutShowsIn3SecondsInASparseNetwork`, `TestALullIsACutToAnswersAtOnceAndToAlarmsOnlyOnceItHasLasted`. Two tests of the limit have moved with it, and `TestSensorsBehindAFullPathAreOnlyUnheard` was [replaced](../replaced-tests.md).

**Backups.** A model tester of the fix found that a lull also made `levee backup` exit with 3: in 11 of 12 runs with 40 subregions of 14 sensors. A node that hears no sensor has still shown its whole log, so a backup passes over a lull. `TestALullIsACutToAnswersAtOnceAndToAlarmsOnlyOnceItHasLasted` shows that too.
