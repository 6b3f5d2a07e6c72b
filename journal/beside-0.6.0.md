# Beside 0.6.0, in turn

Each pair of builds ran three times, alternately, on 32 EPYC cores with nothing else on the machine. Every answer was checked. Each cell has the three runs in order, and **bold** marks where 0.7.0 is worse.
[Small answers](small-answers-again.md) have their own pairs: they are about 5% slower.

## `peak`

```sh
levee bench peak --seed 83101 --warmup 20s --for 80s --set 'faults+={what: kill, who: storage 115, at: 70s, for: 30s}'
```

A run ends before the scenario's own crash, so we added an earlier one. The host withheld under 5 core-seconds from each run.

| | 0.6.0, `49f4b488` | `836edc8a` | Bound |
|---|---|---|--:|
| Broken promises in 30,579 answers; missed guards | 0; 0 | 0; 0 | 0 |
| Time to surface, median, ms | 243, 239, 239 | **257**, 237, **264** | |
| The same, p99, of about 370 readings | 786, 827, 729 | 746, 741, **848** | 900 |
| The same, the worst of 2 to 6 that an attacker dropped | 770, 860, 635 | 586, 647, **918** | 3,000 |
| Query wait, median, ms | 2.9, 2.8, 2.8 | 2.9, 2.8, 2.7 | |
| The same, p99, away from the starved node | 12.5, 12.7, 10.0 | 9.1, 9.7, 10.2 | |
| The same, the worst | 31, 31, 29 | **56, 57, 85** | |
| The same, p99 of all | 91, 91, 91 | 91, 91, 91 | |
| A lying node is suspect after, ms | 32, 32, 19 | **54, 41, 86** | |
| Cores | 2.36, 2.32, 2.25 | 2.05, 1.90, 1.91 | |
| Memory, MB | 2,893, 2,892, 2,893 | 2,386, 2,391, 2,391 | |
| First battery, days | 241, 245, 252 | **229, 230, 238** | |
| The busiest sensor's time on the air, % | 0.77, 0.85, 0.84 | **1.11, 0.94, 0.91** | 1 |
| First `complete` answer, s | 34, 34, 34 | 34, 34, 34 | |

## A flooded shard of a surge

0.6.0 has no `surge`, so both played [one file](../bench/beside/flooded-shard.yaml), with the same seed.

```sh
levee bench bench/beside/flooded-shard.yaml --seed 83117 --warmup 20s --for 2m
```

That is 40,000 sensors with 95% of pressures alarming, masking in 20 subregions, 10 slow nodes, and 50 links out for 30 s. The load is 50 queries a second and 101 streams, and a crowd adds ten times the queries for 15 s.

**The flood is 12 minutes old at the start, and 15 at the end.** The first 12 are a made past, with the usual pressure raised. So answers have their full 30,000 rows, but the sensors and the detector have had only minutes of it, and the network starts up under water.
It lacks the surge's dry shards, national center, boils, ebb and lost shard, and its crowd has the staff's token. Each release has its own load and checker.

| | 0.6.0, `49f4b488` | `9b64fdc0` |
|---|---|---|
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| Missed guards | 3, 3, 3 | 0, 0, 0 |
| Queries with no answer, of 13,900 | 1,223, 1,901, 2,600 | 0, 0, 0 |
| Query wait, median, ms | 512, 459, 524 | 4.4, 4.8, 4.3 |
| The same, p99 | Never | 54, 53, 56 |
| Time to surface by stream, median, s | 0.48, 0.55, 0.51 | **0.70, 0.70, 0.70** |
| The same, p99 | 4.3, 5.2, 1.8 | 1.2, 1.2, 1.2 |
| The same, the worst | 5.7, 7.9, 6.6 | 3.8, 4.4, 4.3 |
| Streams' breaks | 349, 1,121, 381 | 0, 0, 0 |
| Delivered by the watermark, % | 98.1, 98.1, 98.2 | 99.99 or more |
| Healthy parts `complete`, % | 92, 86, 85 | 100, 100, 100 |
| Cores | 9.5, 10.9, 10.1 | 3.1, 3.4, 3.1 |
| Of those, control | 6.7, 7.2, 6.8 | 1.4, 1.5, 1.4 |
| Memory, MB | 5,335, 5,342, 5,424 | 4,640, 4,589, 4,668 |
| The busiest sensor's time on the air, % | 1.54, 1.64, 1.54 | 1.19, 1.36, 1.28 |
| The simulator's lag at p99, ms | 119, 94, 99 | 11, 11, 11 |
| Core-seconds that the host withheld, of 5,800 to 8,000 | 3, 20, 21 | 1, 4, 3 |

**0.6.0's first run is void,** since its simulator was over 100 ms behind. That is one of its three missed guards. With 32 cores for one shard it did not collapse outright, as it did [with three](time-in-a-flood.md#beside-060-in-turn).
The median time to surface is two fifths longer. We did not trace that here.

## The figures to keep

| Figure | Bound | Here |
|---|--:|---|
| Time to surface in `peak`, p99; attacked | 0.9; 3 s | Held in each run. The second rests on ten readings in all |
| The same, with its node down | 5 s | Not measured: the runs gave no such figure |
| The busiest sensor's time on the air | 1% | **Missed in one `peak` of three, and in each flood.** In `peak` its median is 12% over 0.6.0's |

That share is of a run of 130 to 170 s, with its start and an outage in it, so it says little of a longer time. In the simulator, four minutes of `peak` with 16 subregions gave 0.54 to 0.56%, and 0.57 to 0.65% with 0.6.0. The difference here is not traced.
These runs say nothing of the figures for `calm`, `storm` and long outages. No masking alarm is due within a run of `peak` this short.
