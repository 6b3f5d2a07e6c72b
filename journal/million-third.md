# A million sensors with the relayed link

The [last large run](million-again.md) was of 0.2.0, before the link was redesigned. One 32-core machine holds ten full shards, so it leaves this question:

**With 25 full shards, do cost, waits and time to surface stay level, through attack, lost machines, a partition and a slow control site?**

They did not. No answer was wrong, but a reading cost 1.18 times the CPU and 1.52 times the bytes, and waits were eight times as long. The machines were short of CPU, so how much of the waiting is Levee's is still open.

## Rehearsals with two shards

| Cores a machine | Commit | Result |
|--:|---|---|
| 1 | `a8ee8698` | Nearly every query timed out. Tunnels and the host took about two fifths of each core. I had planned on 100 cores in all |
| 2 | `a8ee8698` | One load lost 92% of its queries with no fault, in a [connection storm](connection-storms.md) |
| 2 | `3e303b11` | No promise broke. Medians were 10 and 18 ms through a slow site. In the partition, streams [lost their labels](silent-replicas.md) for 37 s, and the starved field raised 74 silence alarms |

## Method

`bench/fleet/machine.sh` has each machine's steps. A shard had two control machines at two sites, one for 200 storage nodes, and one for its sensors, radios and load. A network of one shard ran beside it with no faults, and with three storage machines of 2 cores.
The scenario is `masking`, with a node in each shard that hides readings. Each shard got 300 queries a second and 64 streams. One more machine asked about every subregion 1.6 times a second, for one minute or for up to fifteen.

| Seconds | What happens |
|---|---|
| 25 to 445 | The load. CPU and bytes are from 65 to 138 |
| 140 to 230 | Site 0 is 600 ms from everything |
| 280 | A storage machine and a leading control machine are destroyed |
| 320 to 380 | Two storage machines with neighbouring nodes are cut off, with another shard's control machine |

Each zone checked its parts of its own, its neighbours' and the whole-levee answers. So the merged totals count most answers three times, and these are shares.

## Results

| At `d121004e` | 40,000 sensors | 1,000,000 |
|---|--:|--:|
| Cores of a shard's control, storage and field machines | 2 × 2, 3 × 2, 3 | 2 × 2, 3, 3 |
| Cores that Levee used on them | 2 × 0.46, 0.86, 0.56 | 2 × 0.66, 0.92, 0.52 |
| The same with tunnels and the load | 2 × 0.85, 2.1, 1.1 | 2 × 1.26, 2.2, 1.2 |
| MB of a control process; of 200 storage nodes | 219; 1,490 | 307; 1,760 |
| MB a second that a control process sends; 200 storage nodes | 1.05; 0.78 | 1.82; 0.90 |
| CPU; bytes, a reading | 1.75 ms; 2,465 | 2.07 ms; 3,736 |
| Query wait before the faults: median; p99 | 10; 44 ms | 51 to 110; 420 to 640 ms |
| The same over the run | 13; 68 ms | 108 ms; 3.6 s |
| The same afterwards, at a tenth of the load | 11; 41 ms | 12 to 23; 150 to 470 ms |
| A minute of the whole levee: before the faults; over the run, p99 | 115 ms over the run | 1.3 s; 5.1 s |
| Time to surface, p99: by any query or stream; by stream | 0.76; 0.76 s | 1.4; 11.7 s |
| Queries that failed | 0 | 0.57% |
| Healthy parts `unavailable` | 0 | 1.1% |
| Liars `suspect` after, at worst | 6 ms | 0.5 s |
| Masking attacks alarmed | 19 of 20 | 242 of 500 |
| Wrong `complete`s, false rows, false accusations, silence alarms | 0 | 0 |

One rule broke, in 4,595 of 28 million healthy parts: that the other site answers while one is poor. The host put the median machine at 92% of its cores after the faults.
The bytes are 0.64 of 0.2.0's at this size, and 0.53 for one shard, so the ratio has grown as the rest shrank.

## Two spoiled runs

- **Before that one,** on the same machines, a load with no `--subregions` asked all 50 control processes for the whole network's status and alarms every second. I blamed it for the waits, stopped after 140 s, and was wrong: they hardly changed. It had 39 late stream labels and 3 old watermarks. Only each zone's own answers were checked.
- **After it,** at `90ea4143`, I gave a shard 16 cores. The hosts then withheld up to 57% of a machine's time, about 9% at the median. I also started the sensors a few seconds late, so every ten-minute answer had true gaps.
  The median wait was 27 ms against the one shard's 19, but 2.6% of queries failed, and the loads themselves ran up to 9 s late. Healthy parts were 0.12% `unavailable`. The ratios were 1.34 and 1.54. The same rule broke 7,372 times, all but a few in one zone, and 61 stream labels were late. No answer was wrong.

## What is known of the causes

| Miss | Known | Not known |
|---|---|---|
| CPU | Nearly all the growth is in control. Lists had each shard check its records 25 times a second, for 11% of its CPU, under the lock. Over half of that is gone, by the profile | The rest |
| Bytes | Nine tenths of the growth is sent by control. One shard has no border, and no whole-levee answer to pass on | How it divides among borders, streams, relayed batches and lists |
| The whole levee | A minute of it is 2.4 to 3 MB of JSON, about half of that for 5,000 parts. With no other load, 12 such queries took 100 to 157 ms with their handshakes. Under load each waits for the slowest of 25 shards | Its p99 on machines with room |
| Masking | The detector's allowance of one false alarm a day is for the whole network, so each subregion gets a 25th. Losses around a node's trouble are no evidence either | Which of the two counts more |

Larger machines did not help, since their hosts were busier. A next run should lower the load instead, and begin only once every machine is up.

## Once more, with a third of the queries

**With room on the machines, do the waits stay level, and does the other site answer while one is poor?** One machine cannot say: ten shards fill it. The machines are as at `d121004e`, and each shard gets 100 queries a second.

The machines still had no room: their hosts withheld 11% of the time at the median, and up to 52%. So the question stays open.

| At `a2b3991e` | 40,000 sensors | 1,000,000 |
|---|--:|--:|
| Cores; MB a second, for a shard | 2.27; 2.25 | 2.78; 4.07 |
| Query wait over the run: median; p99 | 27; 107 ms | 142 ms; 3.5 s |
| Time to surface, p99: by any query or stream; by stream | 0.88; 0.88 s | 2.1; 13.2 s |
| Healthy parts `unavailable` | 0 | 2.1% |
| Wrong `complete`s, false rows, false accusations | 0 | 0 |

Three guards missed, and four rules broke.

- Beside the slow site, 36,690 healthy parts were `unavailable`, and alarms blamed sound nodes 64 times. Many examples name the nodes of one storage machine. This is not traced.
- 144 times, a process no longer listed a `node-down` alarm in a subregion where it had just shown one. The examples are all from 14 to 15 s after that site's repair. That is [fixed](bugs/alarm-left-a-list-with-its-process.md).
- Twice, a gap was newer than `lag`. [One cause of that](bugs/watermark-of-another-replica.md) is fixed.

## What limits the figures

This sets [costs measured on one machine](cheap-shards.md#what-width-costs-a-full-shard) against the run at `d121004e`. There a shard's control grew by 0.40 cores and 1.54 MB/s, and the targets allow 0.23 and 0.33.

| For each shard | Cores | MB/s, uncompressed |
|---|--:|--:|
| A border, with its lists | Under 0.1 | 0.34 |
| 1.6 whole-levee queries a second | 0.02 | 0.18 to 0.39 |
| Not accounted for | About 0.3 | About 0.9 |

- **CPU.** The work that width adds is within the target, as far as two shards show it. The rest is about what a busy host does: one build took from 0.83 to 1.64 idle cores as its host got busier. Ten shards on one machine also cost 1.2 times ten single ones, but they fill it too.
- **Bytes.** The border and the wide queries give up to 1.2, and the border alone 1.1. The single shard has neither, so this load leaves the target next to no room.
  For the rest I suspect compression, which gets a 64th of a process's cores on a LAN, counted by the clock. A shard's answers were 6.2 MB/s without it and 0.9 with, so a sixth of them going uncompressed would do. My two tries to show that under a shortage of CPU gave no usable sample.
- **The whole levee.** Such a query is 0.2 to 0.4 s of CPU over 25 shards, and 2.5 to 5 MB from one process. It waits for the slowest shard, so its p99 is about a shard's p99.96.
  With room, the slowest of 670 queries about a whole shard took 54 and 69 ms, and the whole levee alone 100 to 157 ms, so 250 ms is within reach. In that run a shard's own p99 was already 420 to 640 ms.
