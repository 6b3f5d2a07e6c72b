# An honest flood raised a misbehaviour alarm in an outage

**How it showed.** The study of floods had [one false alarm in 490 flooded hours](a19-honest-floods-accused.md), with seed 670107 and later 670187. Their words were not kept. A 95% flood on real processes later raised one in a subregion with no attacker.

**The alarm itself was not reproduced.** Any change to the radio draws other dice. There was none in 150 hours of a 95% flood with bursts of 30 s, nor in 24 flooded hours with outages and an allowance 300 times too large.
So the search went for near misses, by printing the comparison's wealth. Seed 670187 came within 2.1 nats of an alarm, with 13 of 145 alarming readings lost against 2 of 234 ordinary ones. With other dice it came within 3.2, and a 95% flood with no outage within 4.5.

**Cause of all three.** It was not the outage. Both seeds are deep floods with long fades. A first sending's lane followed from its period alone, so all of a period's alarming readings passed the same third of the relays.
When a relay beside storage could not reach it, it gave each to the one other relay of that lane there. If that link was fading too, the pair lost 8 to 11 alarming readings in a row. Ordinary readings keep to no lane, and lost 0 to 2.
On average the two kinds fared alike, which is all that had been checked. But the comparison takes losses to be independent, and such a run is what an attack looks like. That this also raised the real alarms is an inference.

**Fix.** Sensors start in different lanes. A first sending that storage's radio has missed goes on through any relay.

| 25 hours of a 95% flood each | Spans of 16 s with 4 alarming losses or more | With 6 or more | Near misses, within 6.5 nats | Busiest sensor sends |
|---|--:|--:|--:|--:|
| Before | 43 | 12 | 5 | 0.418% |
| Different lanes alone | 16 | 4 | 2 | 0.393% |
| Any relay alone | 13 | 1 | 1 | 0.411% |
| Both | 9 | 0 | 1 | 0.389% |

Each hour is `levee sim storm --subregions 2 --for 30m --set 'values.seepage=[{subregions: all, share: 0.95}]' --set radio.burst=30s`, with seeds from 600, no queries, and [late sendings](../late-first-sendings.md) counted.

**Cost.** Of 40 attacks by 40 relays in a flood, 38 alarmed by their 25th drop where all had. The time to surface under attack did not change. The 490 hours have not been played again: 77 have, with no alarm.

**Tests.** `TestAPeriodsAlarmingReadingsAreSpreadOverTheLanes`, `TestAFirstSendingThatStorageMissesGoesOnThroughAnyLane`.
