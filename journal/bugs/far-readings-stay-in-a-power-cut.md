# Many alarming readings stay inside a wide power cut

**How it showed.** The study of sight found that 66% come out from 21 to 30 subregions off a link, with a third of the pressures alarming. A deeper flood is far worse, and needs no such distance.
This is one simulated run, with 15 subregions of default size without power beside one link, and 95% of pressures alarming from 75 s on. It gives the share that had come out by minute 8.

| Subregions from the link | Taken in minutes 1 to 3 | In minutes 3 to 5 |
|--:|--:|--:|
| 1 | 98% | 80% |
| 5 | 99% | 48% |
| 9 | 97% | 31% |
| 15 | 95% | 12% |

The danger alarm covered all 15. So the flood is told, but its course is seen only in part.

**Cause.** Every digest must pass the same relays, which have [spent their budget](w17-carrying-measured-too-briefly.md) after the first minutes.

**It hid new floods.** Relays spent five minutes' budget in two or three, and then carried almost nothing from beyond the third subregion until it came back. A flood that began in such a spell had no alarm until then. Small layouts with a period of 10 s, or a budget of 0.6%, have the same spells.

**Fix.** Where trains are crowded and a sensor is tired, only its news has a seat: its first alarming reading in five minutes, or one in a worse band. The rest go as standbys, and with the later repeats. Near an outage's edge they keep their seats on the way out, unless the flood is both wide and deep.
In a train, a worse band gains one place a hop on its subregion's others. Trains and resends also call a dead node less often, without which the small layouts still fell silent.

These are single simulated runs with one link and 95% of pressures alarming. A second flood begins at the far end, 3 to 3.5 minutes after the first. Alarms were read every 30 s. Shares are those out within two minutes, of the worst of the first five minutes.

| Subregions without power | The second flood's alarm | Readings above 120 kPa | All alarming ones |
|---|--:|--:|--:|
| 16 of default size | 150 s, now 60 s | 8%, now 74% | 9%, now 36% |
| 30 of 80 m, with a period of 10 s | 180 s, now 30 s | 2%, now 31% | 2%, now 16% |
| The same with the default period and a budget of 0.6% | Now 60 s | Now 28% | Now 17% |

**Tries that failed.**

- A train's room shrinks from 40 to 70% of the budget on: the alarm came no sooner.
- Relays keep trains to a pace, with a floor of 2 to 6 wagons: in the small layout the alarm came no sooner, and the first flood's up to minutes later. The tiredest of all the relays on the way sets a train's size.
- Every tired sensor gives up its seats: a flood of a third that fitted whole had up to 10% held back, since any outage's start tires the sensors around the nodes.
- No exception near the edge: up to 5 subregions from a link, the study of sight fell from 99.6% to 93.7%, and broke the checker's rule.

**Cost.** A deep flood's milder bands also wait in the minutes in which all used to fit. Over those five minutes, the share of all alarming readings is about as it was.
`levee study sight --seed 6505 --apart 60 --for 7m --fault power-loss` has a third of the pressures alarming, and gains nothing. From near to far it sees 98.5, 86.2 and 66.6%, where it saw 99.6, 90.1 and 67.7%. Its alarms come at the same times.

**Open.** The budget has no room for all readings, so a rule that needs a large share of them may not be met. Half of the load goes towards the farther link, or towards none.

**Tests.** `TestANewFloodIsToldThroughADeepOneInAPowerCut`, those of `routing/news_test.go`, and `TestKnownIssueAlarmingReadingsFarFromALinkStayInAPowerCut`.
