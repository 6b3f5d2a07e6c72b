# Where is it worst, and is it rising?

## The problem

In a flood the basic query printed 3,661 lines. None said where the levee was worst now, and a dead sensor's last value looked like any other.

## How it gets its label

`/v1/latest` is an overview's query with one more field. After its parts, each shard packs its sensors' newest readings into the answer.

- **A second call for the readings** was not built. It could reach another replica than the one that gave the label, and a lagging one would put old values under `complete`.
- **Finding sensors part by part** was not built either. The lock is let go between parts, so a sensor that crosses then would be listed twice or never. Sensors are walked by home.
- **Sensors that two shards follow** are sent by both, and the newer word stands. Each shard cuts the rest to `top`.

## The trend

The [series' line](rates-of-rise.md) went through all of a subregion's readings, so it fell when the sensors on wet ground drowned. A place's rate gives each 16 m of ground its own level, or each sensor, whichever leaves the smaller margin.

`go test ./internal/node/ledger -run xx -bench Trends -benchtime 5x` makes 1,000 subregions of each kind. Cells are the percent of reporting sensors in a place called rising, steady, falling and unclear.
The last column has both the levels and the division into places. Only the levels are at work where the deepest sensors die, since nothing is divided there.

| Ground | Truly | One line for the subregion | Places |
|---|---|---|---|
| Calm | steady | 0.0, 99.9, 0.1, 0.0 | 0.0, 100.0, 0.0, 0.0 |
| Flood | rising | 100.0, 0.0, 0.0, 0.0 | 100.0, 0.0, 0.0, 0.0 |
| Slow rise | rising | 97.5, 2.5, 0.0, 0.0 | 97.7, 2.3, 0.0, 0.0 |
| Ebb | falling | 0.0, 0.9, 99.1, 0.0 | 0.0, 1.2, 98.8, 0.0 |
| Wet ground drowns its sensors | steady | 0.0, 1.1, 98.3, 0.6 | 0.0, 99.9, 0.0, 0.1 |
| It drowns them while all rises | rising | 33.6, 58.5, 0.0, 7.9 | 99.7, 0.2, 0.0, 0.1 |
| The deepest sensors die | steady | 0.0, 0.1, 99.9, 0.0 | 0.0, 99.7, 0.0, 0.3 |
| Sensors come to wet ground | steady | 62.6, 26.6, 0.0, 10.8 | 0.0, 99.6, 0.0, 0.4 |
| Flood with a stuck sensor | rising | 0.0, 48.1, 0.0, 51.9 | 96.5, 0.6, 0.0, 2.9 |

## Places

A subregion's mean hides a 30 m boil, and fixed short lengths would fill the top with pieces of one flood. So a subregion is divided only where a run of its newest readings stands out, by five standard errors and 10 kPa or percent.
`-bench Boils` has 1,000 boils that rise by 35 kPa a minute. Cells are the percent called rising.

| Design | After 2 minutes | After 3 |
|---|--:|--:|
| Places of whole 16 m spots, with the margin a fifth wider since the place was picked (`07c6bfff`) | 37 | 54 |
| A place ends at its outermost sensors | 45 | 64 |
| And its edge cells are left out of the rate | 29 | 55 |
| And the margin is not widened (`50a2b116`) | 45 | 69 |
| **And the edge cells are back** | 58 | 78 |

Without the wider margin, none of 1,000 weak boils that had long stood still was called rising. No calm subregion got a short place.

## Speed

These are for 20,000 pressure sensors, on a core of a busy machine: `BenchmarkLatest` in `ledger`, and `BenchmarkLatestForms` in `cli`.

| Change | Before | After |
|---|--:|--:|
| With `top`, rates only where a place can be listed | 29 ms | 10 ms |
| Sensors' CSV lines without a `csv.Writer` | 18 ms | 1.6 ms |
| Fewer allocations in the text table | 7.8 ms | 6.3 ms |

The top ten sensors take 4 ms, and all of them 10 ms with their JSON. All places take 30 to 36 ms, since their rates read 640,000 rows. A table in front of the map of sensors was not timed by itself.
Sums kept for each page would spare most of that reading, and were not tried.

## Wrong guesses

- **One dry reading at a boil's edge** spoiled a test's rate, so the edge cells were dropped. That cost a boil two of its six newest readings, and did more harm than good.
- **Carried digests were first sought only in the window.** One that takes three minutes to be carried would never have shown. They now count for 65 minutes, which is what memory holds.

## What is left

A minute into a small boil, 37% are a place of their own, and 90% after 90 s. The others are part of a subregion whose mean is steady.

Half of those places were at first called steady, by a window of 4 to 16 minutes. Now the shortest window must itself rule out 10 a minute, which leaves 1 boil in 400.
The price is that a place of under about 30 sensors is mostly `unclear`, however long it has stood still. No fewer are called rising.
