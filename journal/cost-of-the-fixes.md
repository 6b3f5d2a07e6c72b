# What the fixes cost

## The fixes of 0.4.0

`2a44dd6` and `b7758cd` ran in turn, three times each, on a quiet machine with 32 AMD EPYC cores. A figure is the median, with the worst in brackets. Nothing was tuned, and no promise broke.
Each bug's own file has what its fix costs during faults.

| Figure | 0.3.0 | 0.4.0 | Run |
|---|--:|--:|---|
| Time to surface, p99 | 0.90 s (0.92) | 0.74 s (0.79) | Peak |
| Query wait, p50 | 2.6 ms (2.6) | 2.7 ms (3.0) | Peak |
| Query wait, p99 | 90.6 ms (91.1) | 91.1 ms (91.6) | Peak |
| Cores | 2.47 (2.51) | 2.54 (2.55) | Peak |
| Memory | 2.80 GB (2.80) | 2.88 GB (2.88) | Peak |
| Healthy parts `unavailable` | 0 | 0 | Peak, Link |
| Query wait, p99 | 508 ms | 514 ms | Link |
| A node's bytes in a day | 287 MB | 287 MB | Link |
| First battery | 500 days | 499 days | Radio |
| The simulator's speed, in times real time | 40 (36) | 35 (35) | Radio |

The time to surface rests on 370 readings a run, so its p99 is about the fourth slowest, and the difference may be chance. A list or a status now waits for another server's time, and takes about 50 ms where it took 1 ms.

After the later fixes, `2a44dd6` and `37c1d304` ran Peak in the same way, for 60 s:

| Figure | 0.3.0 | 0.4.0 |
|---|--:|--:|
| Time to surface, p99 of 127 readings | 0.77 s (0.81) | 0.71 s (0.77) |
| Query wait, p50 | 2.4 ms (2.6) | 2.7 ms (2.9) |
| Query wait, p99 | 90.6 ms (90.6) | 91.1 ms (91.6) |
| Cores | 2.43 (2.58) | 2.59 (2.72) |
| Memory | 2.76 GB (2.77) | 2.90 GB (2.90) |
| Healthy parts `unavailable` | 0 | 0 |

| Run | Command |
|---|---|
| Peak | `levee bench peak --seed 4101 --for 80s` |
| Link | `levee sim storm --subregions 18 --for 6m --seed 83 --set backhaul=storm-cellular --set queries.rate=27` |
| Radio | `levee sim storm --subregions 20 --for 10m --seed 83 --set queries.rate=10` |

## Alarms

- `levee study floods`: see [A19](bugs/a19-honest-floods-accused.md).
- An hour of `quiet-night` on 20 subregions raises no alarm.
- `levee study drowning`, four runs of each setting: every drowning alarms, before and after. Runs that alarmed with nobody dead went from 15 of 80 to 16, all in the words "unheard".

| Median time to the alarm, behind a dead node | 0.3.0 | 0.4.0 |
|---|--:|--:|
| 30 m drown | 451 s | 394 s |
| Half | 411 s | 313 s |
| Nine tenths | 298 s | 66 s |
| Nine tenths, in a flood | 197 s | 73 s |

## After flash, packs and one rule for asking

`ae4e4300` and `cb6e28d7` ran `levee bench peak --seed 61301 --for 80s --warmup 20s` in turn on a quiet machine, three times each. No promise broke, and every guard held.

| Figure, run by run | 0.4.0 | After |
|---|--:|--:|
| Time to surface, p99 of 387 readings | 0.87, 0.78, 0.82 s | 0.73, 0.78, 0.79 s |
| Query wait, p50 | 2.6, 2.8, 3.6 ms | 2.6, 2.9, 3.7 ms |
| Query wait away from the starved node, p99 | 9.1, 10.5, 13.7 ms | 9.9, 10.9, 15.9 ms |
| Cores | 2.65, 2.68, 3.34 | 2.62, 2.88, 3.49 |
| Memory | 2.93 GB each time | 3.03 GB each time |

The machine slowed from run to run, and the later commit always ran second, so the cores and waits cannot be told apart. Memory did grow: by 57 MB in the sensors, which now have a flash, and 35 MB in the 200 storage processes.

## The fixes of 0.6.0

`f1603248` and `e904c9c3` ran `levee bench peak --seed 77411 --warmup 20s --for 70s` in turn, three times each, on 32 AMD EPYC cores. No promise broke, and every guard held. The host was busy with other work, so waits and cores are above those of a quiet machine.

| Figure, run by run | 0.5.0 | After |
|---|--:|--:|
| Time to surface, p99 of 257 readings | 0.88, 0.91, 0.71 s | 0.88, 0.80, 0.89 s |
| Query wait, p50 | 9, 26, 10 ms | 37, 12, 24 ms |
| Query wait, p99 | refused, 299, 157 ms | 297, 183, 228 ms |
| Cores | 3.73, 4.01, 3.34 | 4.58, 3.67, 3.95 |
| Of those, control | 1.16, 1.24, 1.09 | 1.34, 1.32, 1.24 |
| Memory | 2.91, 2.87, 2.86 GB | 2.88, 2.88, 2.87 GB |
| First battery | 451, 446, 452 days | 444, 446, 443 days |

The first run of 0.5.0 refused 495 of 21,639 queries for lack of CPU. The waits cannot be told apart. The whole runs took 13% more CPU time at the median, which is above the range of 0.5.0's, and control, radio and sensors each took 10 to 15% more cores.
Earlier, on 12 quiet cores with seed 73301, `f1603248` took 1.89 to 2.29 cores and `b61d8605` 1.92 to 2.03, with a query p99 of 90 ms for both.

After the later fixes, `f1603248` and `7f6a12e6` ran the same with seed 51, on a quiet machine. No promise broke, no guard was missed, and no answer was `unavailable`.

| Figure, run by run | 0.5.0 | After |
|---|--:|--:|
| Time to surface, p99 of 268 readings | 0.75, 0.77, 0.79 s | 0.70, 0.76, 0.79 s |
| Query wait, p50 | 2.3, 2.2, 2.5 ms | 2.3, 2.2, 2.6 ms |
| Query wait, p99 | 89.6 ms each time | 90.1, 90.1, 90.6 ms |
| Cores | 1.91, 1.85, 2.07 | 2.04, 1.96, 2.22 |
| Of those, control | 0.75, 0.71, 0.83 | 0.87, 0.81, 0.95 |
| Memory | 2.85, 2.84, 2.84 GB | 2.85, 2.86, 2.86 GB |

The whole runs took 6% more CPU time at the median. Nearly all of that is in the control processes, which take about 15% more.
