# A19: honest floods raise misbehaviour alarms

**How it shows.** The two seeds that had shown it, 960031 and 960012, no longer do, but only because other fixes moved their dice. `levee study floods --seed 670000 --seeds 36` at `a9978dce` gave 2 false alarms in 490 flooded hours: 0.8 in 200, against a target of 1.
One was a wet boil, as before. With a boil of 100 m over a storage node, whose water swallows up to 30% of the reports from there, that node is accused in 12 runs of 12. The subregion is then `suspect`, and the danger alarm opens as usual.

**Cause.** The loss is gauged over three strips, or 190 m, so a boil's own is understated. Sensors so near hand their reports straight to the node, which gets the blame for every one.
The other alarm, in an outage with seed 670107, was not traced.

**Tried, and not fixed.** The gauge also took the origin's own strip over the last minute.

| Gauge | Runs of 12 that accuse, at 30% | At 60% |
|---|--:|--:|
| As it is | 12 | 12 |
| The strip's loss, less its standard error | 10 | 12 |
| The strip's loss as it is | 7 | 12 |

A strip has about 25 ordinary readings a minute in such a boil, too few to follow it. Neither was kept: taking the highest of noisy gauges overstates all weather, which lets real attackers drop more.

**Test.** `TestKnownIssueWaterThatSwallowsReportsAtAGatewayHasItsNodeAccused`.
