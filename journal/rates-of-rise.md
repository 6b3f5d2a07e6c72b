# How fast is it rising?

## The problem

Six places each worked out a rate of their own, and none said how sure it was. Readings scatter by 13 kPa, so most of what they showed was noise.

| Where | How | What it showed |
|---|---|---|
| `levee series` | The gain from one step's mean to the next | Up to 73 kPa a minute in calm weather, from a step that had just begun |
| The console's trend | A line through six steps, in the subregion with the highest single reading | A figure for any noise, and perhaps of a place that the flood had left |
| A followed sensor | Its last two readings | 36 kPa a minute, root mean square, for a sensor at rest (13 × √2 in half a minute) |
| The alarm, webhook and report | A line over 2 minutes, if beyond three standard errors | The greatest of hundreds of tries, with no time |
| Grafana | `deriv` of the mean | Any noise |
| A `rise` rule | The same line, against a threshold | Right, and kept |

## The options

`go test ./internal/node/rate -run xx -bench Estimators -benchtime 2000x` draws 16 minutes of readings 2,000 times for each cell.
A cell has the share of tries that show a rise, and the root mean square error against the present rate, in kPa a minute. A subregion has 100 sensors.

| World (true rate) | Two steps, over 5 | 2 min, 3 errors | 2 min, 4 errors | 16 min | Theil–Sen, 2 min | Longer until contradicted | **Longer until it bends** |
|---|---|---|---|---|---|---|---|
| Calm (0) | 5.6%, 4.4 | 0.1%, 1.1 | 0, 1.1 | 0, 0.06 | 0, 1.1 | 0, 0.5 | 0, 0.24 |
| Calm, 6 sensors (0) | 28%, 11.7 | 0.4%, 4.6 | 0, 4.6 | 0, 0.2 | 0, 4.7 | 0, 1.5 | 0, 1.8 |
| Flood (11.5) | 97%, 4.4 | 100%, 1.1 | 100%, 1.1 | 100%, 11.0 | 100%, 1.1 | 100%, 1.1 | 100%, 1.1 |
| Its first minute (11.5) | 92%, 5.3 | 98%, 5.9 | 83%, 5.9 | 0.5%, 11.4 | 82%, 5.9 | 87%, 6.0 | 88%, 6.3 |
| Boil, 16 sensors (35) | 99%, 8.8 | 100%, 2.8 | 100%, 2.8 | 100%, 33 | 100%, 2.9 | 100%, 2.8 | 100%, 2.8 |
| Slow rise (0.5) | 6.8%, 4.4 | 0.4%, 1.1 | 0, 1.1 | 100%, 0.06 | 0, 1.1 | 91%, 0.5 | 98%, 0.25 |
| Boil that crested 2 to 16 min ago (0) | 19%, 8.6 | 0.4%, 2.8 | 0, 2.8 | 91%, 5.0 | 0, 2.9 | 4.4%, 1.9 | 0.25%, 1.3 |
| Flood, one sensor stuck at 3,000 (11.5) | 59%, 29 | 0, 1.2 | 0, 1.2 | 0, 11.0 | 100%, 1.2 | 0, 11.0 | 0, 9.2 |

The last column is `rate.Latest`. What each part gains by itself:

- **A line through the readings, and not two means,** takes the calm error from 4.4 to 1.1.
- **Four errors with Student's t, and not three,** takes false rises from 0.1–0.4% of tries to none in 2,000. An alarm keeps the greatest of its tries, so that matters. It costs 15 points in a flood's first minute, of which the longer windows win back 5.
- **Longer windows** find the slow rise, which 2 minutes never do.
- **Stopping at a bend** (Chow's test) keeps a crested boil from being called rising. Thresholds of 4.6, 6 and 9.2 found 75%, 87% and 98% of slow rises, and called 0.08%, 0.1% and 0.3% of crested boils rising, in 4,000 tries. It is 9.2.

Theil–Sen alone sees through a stuck sensor. It needs every pair of readings, took about 50 times as long, and cannot be made from a sealed period's totals, as a month's series must be. So such a place is `unclear`, and the manual says how to leave the sensor out.

A `rise` rule uses the same line with its own thresholds. In 100,000 random windows, of which 25,675 met a rule, it decided as the old code did every time.

## Wrong guesses

- **Comparing each window's rate with the shorter ones' margins** looked enough, and passed a test with 100 sensors. In the simulator it called a boil "rising by 2.1" six minutes after its crest. That is the 4.4%.
- **`steady` first meant a margin of at most 5.** A default subregion's margin is 4.3 to 5.3, so the storm night's flood was "too scattered" by chance. It now means that 10 a minute is ruled out.
- **A stuck sensor was thought to give only `unclear`.** It hid the bend too, so 16 minutes of a flood came out `steady`. A longer window must now stay within 10 of the shortest one's figure.
- **The alarm's own place was thought to be the worst place.** A 30 m boil inside a seeping subregion gave "steady to within 0.6" for the whole subregion. The 30 and 80 m round the highest reading are now tried too. Taking any clear rise there called 3 of 8 such boils rising 4 to 9 minutes after their crest, so only a fast one counts.
- **The fastest rise was the greatest figure.** In the storm night's flood of 11.6 a minute, 30 m then gave "22.1 ± 19.5". Two rises are now compared by the least that each can be.

## A small boil in a seepage

Six sensors give a margin of about 20, so a small boil is at the edge of what can be seen. In those 8 runs, 20 s after the crest, the alarm called the boil rising in 3 and unclear in 1. In 4 it still gave the subregion's mean as steady.
The highest reading was often the seepage's, somewhere else, and a short length counted only at nearly four errors. The table has made-up readings as in `TestABoilInASeepageIsNotCalledSteady`, with each change added to those above it.

| Change | `steady` at the crest | `rising` then | `unclear` with no boil | `rising` with no boil |
|---|--:|--:|--:|--:|
| None | 58% | 22% | 0.5% | 1 in 4,000 |
| A length counts if its estimate is over 10, and two errors | 22% | 32% | 5% | 0 in 200 |
| It is the wettest length, and not that of the highest reading | 2% | 61% | 12% | 9 in 4,000 |
| Its margin is a fifth wider, since it was picked | 4% | 30% | 11% | 2 in 4,000 |

The last is built: a false rise would stay in `fastest` for good, and `unclear` misleads nobody.

## Sensors that drown

One line through all readings falls when the high ones stop. [Places](latest.md) avoid that with a level for each spot or sensor, a `rate.Panel`. That needs the rows, and a month's steps have only totals.

Totals do show how far the readings' mean time is from the middle of their window. Lost sensors that read `d` above the rest tilt the line by `d` times that offset, over the variance of the times. The margin now allows for a `d` of four deviations, beyond half a margin that calm needs.
A series' own rate is then made again by a Panel, and an alarm's always is. A `rise` rule takes the Panel's slope if that is clear and greater, so it loses no alarm.

| 30% of the sensors, 45 kPa higher, drowned 90 s ago | One line | Wider margin (steps) | Panel |
|---|--:|--:|--:|
| Still water called falling: a series | 98% | 0, all unclear | 0, and 99.5% steady |
| The same in an alarm | 89% | | 0 |
| A rise of 8 a minute called rising: a series | 34% | 0, all unclear | 100% |
| It meets `rise: 5` | 0 | | 97% |

These are `-bench Trends` in `ledger` with 400 subregions, and `TestSensorsThatDrownAreNoFall` with 100. Calm, floods, slow rises and ebbs are called as before, to within a point.
A Panel for every step was not built: each would read up to 32 periods' rows again.

## What is left

A minute into such a boil, 58% of tries still say steady, and 24% after 80 s. Four minutes after its crest 16% say rising, where 10% did. The rate is also only as new as the alarm's last record.
Sixteen steady seepages and boils, of 20 minutes each, recorded no rise.

Sealed totals have no sum of squares. Their scatter is taken from each period's range, as if normal, which spares a new stored format.
