# What the fixes of 0.4.0 cost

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
