# A19: honest floods raised misbehaviour alarms

**How it showed.** The two seeds that had shown it, 960031 and 960012, no longer do, but only because other fixes moved their dice. `levee study floods --seed 670000 --seeds 36` at `a9978dce` gave 2 false alarms in 490 flooded hours: 0.8 in 200, against a target of 1.
One was a wet boil, as before. With a boil of 100 m over a storage node, whose water swallows up to 30% of the reports from there, that node was accused in 12 runs of 12. The subregion was then `suspect`, and the danger alarm opened as usual.

**Cause.** The loss is gauged over three strips, or 190 m, so a boil's own is understated. Sensors so near hand their reports straight to the node, which gets the blame for every one.
The other alarm, in an outage with seed 670107, was not traced.

**Failed tries.** The gauge also took the origin's own strip over the last minute.

| Gauge | Runs of 12 that accuse, at 30% | At 60% |
|---|--:|--:|
| As it was | 12 | 12 |
| The strip's loss, less its standard error | 10 | 12 |
| The strip's loss as it is | 7 | 12 |

A strip has about 25 ordinary readings a minute in such a boil, too few to follow it. Neither was kept: taking the highest of noisy gauges overstates all weather, which lets real attackers drop more.

**Fix.** Where alarming readings lie in a patch, both tests take their controls only from the spots that have just had an alarming reading. The comparison counts those spots apart from the rest of their cell.
The relay test's gauge there starts at 70%, and falls as ordinary readings come, so few samples no longer pass for good weather. Away from a patch nothing changes.

| Seeds 1 to 12 | Runs that alarm, at 30% | At 60% |
|---|--:|--:|
| Before | 10 | 12 |
| With the relay test's gauge alone | 4 | 12 |
| With both | 0 | 0 |

**Cost.** Attacks in a boil take longer to find: the median drop went from 11 to 14 with 3 relays, from 19 to 24 with 12, and from 22 to 35 with 40. All 24 were still found (`levee study masking --only '; boil;' --seeds 8 --days 0`).
At a flood's front, 20 of 24 alarmed by drop 25 where all had. In an even flood, 48 attacks came out exactly as before.
The study of floods, with the same seeds, now gives 1 false alarm in 490 hours. That is seed 670187, an outage, which gives the same alarm without this fix and was not traced.
The detector keeps 48 KiB more for each subregion.

**Tests.** `TestWaterThatSwallowsReportsAtAGatewayAccusesNobody`, `TestAPrimaryThatDropsUnderSuchWaterIsStillNamed`.

**An independent try** ran 21 simulated mixes of short faults, slow links and floods. None accused anybody, where three had. But single attacks in a boil took twice the drops, and in two set-ups one seed that had been caught raised no alarm within its run, once after 187 drops. Those readings still surface through the neighbours.
