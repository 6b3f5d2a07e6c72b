# Where the time goes: a million sensors on 0.6.0

The first table of its kind, for commit `49f4b488`, from one run of 13 minutes. It was taken before any work on the surge, and set that work's order.

**The question:** how far is the main job from what the same machines need for a bare echo, what do they spend their time on, and what gives way first?

**The network** had 25 shards of `masking` on 100 virtual machines. Each shard had two control machines of 3 cores, one of 4 cores for its 200 storage nodes, and one of 4 for its field and load.
Beside it ran a network of one shard, with three storage machines of 2 cores. Traffic went through tunnels that took the machines' own cores. The network was 3 to 12 minutes old, so ten-minute windows were not yet full.

## How long it took, beside the limit

Each pair is the typical request and the slowest 1%, in ms. The limit is one `/healthz` of a control process and the slowest UDP echo of the storage machines, under the same load. For the whole levee it takes the slowest `/healthz` of 25.
The echoes came from a Python process, so the limit is a high estimate.

| | Limit | 25 shards | One shard |
|---|--:|--:|--:|
| A shard's own queries, 300 a second each | 31; about 470 | **42; 342** | 23; 191 |
| … at 1,500 a second each | 33; about 190 | 76; 418, and 9% failed | 72; 2,458 |
| A minute of the whole levee, 2.5 MB, with no other load | 15; about 110 | **176; 436** | 22; 152 |
| … beside the 300 a second | 40; about 260 | **551; 2,529** | 35; 235 |
| … 25 of them a second, with no other load | 29; about 140 | 297; 641 | 37; 166 |
| Its overview (1.4 MB); its status (1.7 MB); its alarms (0.8 MB), beside the 300 a second, typical | 40 | 579; 145; 306 | 30; 9; 11 |

The first two rows are the median shard's. The next two had under 80 requests, so their slowest 1% is one request.

## Half, 90% and the last

| Typical round, in ms | Half | 90% | Last |
|---|--:|--:|--:|
| 25 storage machines answer an echo, under load | 3 | 9 | 28 |
| 25 shards give their parts of the whole levee, with no other load | 61 | 82 | 100 |
| … beside the 300 a second | 194 | 333 | 464 |
| … in the surge | 282 | 4,526 | 9,691 |
| The shards' own slowest 1% | 342 | 496 | Over 1% failed |

The watermark's round and the gathering add 76 to 87 ms after the last shard.

**Why the last were last: slower machines, and waiting for them.** In 114 of 155 rounds of echoes, one of the same two storage machines came last. Their hosts withheld up to a third of their cores.
Nodes are dealt out in turn, so every machine has 8 nodes of every shard, and every query of 16 subregions waits for one of those two. The narrow query is within 1.4 times its limit, but the placement sets that limit.
2.2% of narrow answers had an `unavailable` part, and 61 of 79 about the whole levee.

## What the machines did

In cores of the median machine, at 300 queries a second for each shard.

| Machine | Has | Levee computing | Levee in the kernel, mostly sending | Tunnels and the load | Disk | Withheld | Idle | Sends, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Control | 3 | 0.52 | 0.22 | 0.63 | 0.08 | 0.14 | 1.4 | 1.25 |
| Storage | 4 | 0.50 | 0.44 | 1.43 | 0.15 | 0.17 | 1.3 | 0.73 |
| Field | 4 | 0.43 | 0.15 | 0.72 | 0.01 | 0.10 | 2.6 | 0.42 |

They mostly waited. Control's lock was held 28% of the time. A probe wakes many storage processes at once, so 5 of their threads waited for a core on average, and 83 on the worst machine.
With no queries the three machines took 0.34, 0.54 and 0.56 cores. By the end a control process had about 1,400 TCP connections.

## The surge

From minute 8, half of the pressures alarmed in subregions 0 to 1599, with 50 queries a second for each shard. **All eight flooded shards collapsed within about a minute, and did not recover.**
A minute after the last query, 1,315 nodes were still `catching-up`.

| | Flooded shards | Dry shards | The one shard, with the same flood |
|---|--:|--:|--:|
| Time to surface, median | **9.5 to 16 s** | 0.33 s | 0.33 s |
| Readings delivered by the watermark, over the run | **67 to 75%** | 100% | 100% |
| Cores of a control process | 1.7 | 0.8 | 1.0 |
| Cores; GB of the sensors' processes | 2.4; 2.6 | 0.3; 0.7 | 0.3; 0.75 |

All 13 whole-levee queries were refused, and 22 of 24 overviews. `latest` took 10 s, the alarms 3.6 s and a note 4.6 s. The flooded shards' field machines were nearly full too, which may have deepened it.
When both replicas of one shard were killed, nothing took over.

On one machine of 32 cores, 1,000 subregions with that flood and 250 queries a second ran three times for each of two releases, in turn:

| Run by run | `f1603248` | `49f4b488` |
|---|---|---|
| Core-seconds that the host withheld, of about 7,700 | 7, 17, 347 | 125, 21, 471 |
| Cores, without the load | 14.8, 14.8, 24.6 | 18.0, 17.6, 23.6 |
| Query wait, p99 | 31 ms, 28 ms, **62% failed** | 191 ms, 158 ms, **62% failed** |

So losing about 5% of the CPU went with a collapse in both, and the fixes between the two cost a flood a fifth more CPU and five times the p99.

## The check

13 of 25 zones were checked. None had a wrong `complete`, a false row or a false alarm of misbehaviour. These rules broke:

| Rule | How often | Known then |
|---|---|---|
| A row once returned is not hidden | 2,386 times, in five flooded zones | The examples were `unavailable` parts |
| A stream's label is recent | Up to 22 times in a flooded zone, once in a dry one | It repeats on one machine |
| The watermark is no older than `lag` | 650 to 1,800 times in each zone in or beside the flood, up to 3 elsewhere | Untraced |
| The answer covers the query's window | Most answers, by 1 to 8 ms beyond the 50 allowed | Probably the machines' clock offsets, which were not measured |

## What follows

| What the table shows | So |
|---|---|
| A flooded shard collapses on machines that have idle cores | Change how it coordinates: late receipts must calm the air, and judging must leave the lock |
| A narrow query's tail is two slow machines | Place a shard's storage nodes on few machines |
| The whole levee takes 14 times its limit under load, mostly waiting for the last shards and a second round | Gateways, and one round |
| A local note waits for far shards | An action needs only its own shard |
