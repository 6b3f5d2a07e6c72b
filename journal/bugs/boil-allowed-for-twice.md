# Masking in a boil was slow to find, since its water was allowed for twice

**How it showed.** After [the fix for honest floods](a19-honest-floods-accused.md), 13 of 24 attacks in a boil alarmed by their 25th drop, where 21 had. That was recorded as the fix's cost. A model that read the journal listed it as a bug. At `f1603248` the same study gave 15.

**Cause.** The comparison gives alarming readings leeway for coming from wetter spots than their controls. That fix made it take the controls from the wet spots alone, and kept the whole leeway. By the formula, a drop was then worth about a third of its due.

**Fix.** The wet spots' leeway is now for the differences among those spots.

The detector's inputs were recorded and replayed: 24 attacks in a boil and 24 at a flood's front, of 12 minutes each, and 48 honest boils of half an hour, whose water swallows 30% or 60% of reports.

| Leeway in the wet spots | Boil attacks alarmed by drop 25 | Median drop, 40 relays | Nearest that an honest boil came to the comparison's alarm |
|---|--:|--:|--:|
| The whole cell's, as it was | 15 | 32 | 3.6 nats |
| A third of that | 17 | 24 | 3.4 |
| That of the wet spots themselves (chosen) | 20 | 20 | 2.7 |
| None | 20 | 20 | 1.3 |

Attacks at a front came out the same in all four. One attack by 3 relays had no alarm in any replay, where the simulation itself had one after 10.5 minutes.

**Cost.** Honest boils come a little nearer to an alarm. None of the 48 alarmed, with [the fix beside this one](reading-judged-where-its-sensor-walked.md). Nor did 62 runs of the study of floods from seed 670000, 36 of them boils, with 99 flooded hours. That is too few to prove one in 200. Forty campaign seeds passed, with no false alarm.

**Still open.** Some attacks in a boil outlast their 25th drop. A boil has about one ordinary reading for each alarming one, and its water may take any share of both. So a drop can at most double the odds of an attack. To do better, the test must trust that water is harmless, which is what accused honest nodes.

**Tests.** `TestDropsInABoilAreFoundByThe25thOnAverage`, whose mean fell from 40 drops to 21, and `TestKnownIssueSomeAttacksInABoilOutlastTheir25thDrop`.
