# Runs on many machines

What the first runs found, and what I got wrong. Their tables are at the end. The later run is in [a million sensors again](million-again.md).

## One fault plan, three times

Six virtual machines, 30 subregions, 300 queries a second, with real power loss, partitions, a destroyed machine and a stepped clock. The plan, seed and load were the same each time.

| Commit | Broken | Healthy parts unavailable | Needless gaps | Worst recovery |
|---|---|---|---|---|
| `41cbefc` | 30 | 0.21% | 479,000 | 9.2 s |
| `d745442` | 0 | 0.027% | 223,000 | 8.4 s |
| `55045f5` | 0 | 0.026% | 206,000 | 10.3 s |

The first run found two things that the real-process tests on one machine had passed.

- A control process came back with an empty disk, on a machine whose one core was saturated. It began to answer within about 5 s, without the alarms that its replica had, and got them later. It then raised node-down alarms for nodes that were well. Catch-up is now paced.
- After a storage machine's clock had been set a day ahead and back, its six nodes heard nothing on the radio for the rest of the run. The gateway compared frames' times with its own wall clock. `levee fault skew-clock` had missed this, because it skews the node and not the process.

I first blamed all the needless gaps on the empty control process. They stayed after that was fixed. Checking the second run from 270 s and from 318 s put all but five between those times, where the servers are split in two. The split outlasts the watermark's 18 s, and each control process lists as missing what only the other side holds. Time to surface there reached 24 s, against 0.6 s afterwards. This is not fixed.

## Growing

I expected a bottleneck at each step. The two that were fixed came from reading the code before the first run, so they have no numbers:

- The client spread queries over all control processes. With 25 shards nearly every query would take two hops, and every client would connect to every process. It now asks the shard that owns the query's first subregion.
- Each load polled the whole network's status and alarms every second, which is quadratic when loads grow with the network. It now asks about its own stretch.

The cost of a reading then stayed flat: 1.41, 1.34 and 1.37 ms of CPU at 40, 200 and 1,000 machines. Bytes grew 11%, nearly all sent by control, which fits parts crossing between shards.

I sized control machines at four cores from the fault runs, where they had saturated one. They used about half of one, tunnels included, so the large runs had two.

To keep the ratio honest the scenario had to be the same in every 200 subregions. `peak` has one flood, which would make up less of a larger network and flatter it, so the runs use `masking`. A lying storage node was left out, since its truth is written on a storage machine and each stretch was checked on its field machine.

A second 40-machine run, made to match the largest run's code and machine sizes, cost 2.14 ms a reading. Every role was slower by about the same factor, and 480 cores of simulation ran beside it on other virtual machines. I did not confirm that as the cause. Using it would have given a ratio of 0.64, so the page uses the earlier run.

## The largest run failed one rule

At 1,000 machines `levee check` counted 27 breaches of "alarms are kept". I had cut off one control process together with five storage machines. It could still reach five of its nodes, so it did not count itself isolated, and it raised node-down alarms for all 200 subregions of its shard. The cut took 28 s to spread. In that time another shard's process showed some of those alarms, then turned to the replica, which lacked them. After the heal all four processes that I asked had them, merged with a real outage into one alarm 200 subregions wide.

My truth log listed the storage nodes' cuts and not the control process's. With it the checker would have excused the replica that lacked the alarms. I did not check again with it added: the operator did see alarms come and go. The run was not repeated. Of two possible changes, the first was made afterwards (`c2926bd`):

- Count a process that reaches fewer than half its nodes as isolated. That would keep the false alarms apart from real ones.
- Have a process remember the alarms that it has relayed from another shard, so that changing replicas cannot hide one.

## One process a sensor

40,800 sensor processes on 20 machines started in about 20 s and gave the same labels as shared processes. A trial of 408 had shown 4.1 MB each, and I planned 9 GB a machine from it. They used 13 GB of 16 with the kernel's share, which was closer to the limit than I meant.

## Recovery

`levee bench recovery` fills an hour of history and wipes each of six storage nodes in turn. On a busy 32-core machine (`fa9d82e`) a node answered again in 1.4 s at the median and 2.7 s at worst. Over a 40 ms, 10 Mbit/s backhaul that was 6.6 s and 9.6 s; an earlier run's worst was 10.9 s.

## The first runs' tables

Each was `masking` with 4 minutes of queries. Runs B to E had 4 field, 2 control and 34 storage machines for every 200 subregions.

| Run | Commit | Cores of a field, control and storage machine | Faults |
|---|---|---|---|
| A | `261d25c` | 2, 4, 2 | None. 4 storage machines of 50 nodes. |
| B | `261d25c` | 2, 4, 1 | A storage machine destroyed. Five more and a control machine cut off for 40 s. |
| C | `767f8d8` | 1, 2, 1 | None. |
| D | `d745442` | 1, 2, 1 | As B, and a control machine destroyed too. |
| E | `767f8d8` | 1, 2, 1 | As D. The cut took 28 s to spread, and was whole for 11 s. |
| P | `261d25c` | 4, 4, 2 | None. As A, with one process a sensor on 20 field machines. |

| Run | Machines | Processes | Sensors | Queries a second | Query wait p50, p99 | p99 in a zone's worst 10 s | Time to surface p99, worst | Broken promises | Guards |
|---|---|---|---|---|---|---|---|---|---|
| A | 10 | 210 | 40,000 | 322 | 4.4, 17 ms | 57 ms | 0.44, 0.56 s | 0 | held |
| B | 40 | 210 | 40,000 | 322 | 4.0, 16 ms | 457 ms | 0.42, 1.4 s | 0 | 3 missed |
| C | 40 | 210 | 40,000 | 322 | 8.5, 28 ms | 117 ms | 0.42, 1.1 s | 0 | held |
| D | 200 | 1,050 | 200,000 | 1,621 | 5.1, 21 ms | 465 ms | 0.42, 1.3 s | 0 | held |
| E | 1,000 | 5,250 | 1,000,000 | 8,100 | 5.0, 19 ms | 463 ms | 0.42, 13.8 s | 27, all about alarms | held |
| P | 26 | 41,022 | 40,000 | 419 | 3.6, 12 ms | 235 ms | 0.45, 0.98 s | 0 | held |

No query failed in any run. In B the cut touched the only shard and 30 of its 200 subregions: 0.23% of healthy parts were `unavailable`, 3% of gaps were needless, and all 14 naturally lost readings were `undetermined`. Where five neighbouring storage nodes were cut off together, their subregions' readings took up to 56 s to surface.

CPU and memory are those of Levee's processes in the minute before any fault, for the median and the busiest machine. Memory counts shared pages once (PSS). Bytes are IP traffic between machines, answers included.

| Run | Field machine: cores, MB | Control machine | Storage machine | CPU a reading | Bytes a reading |
|---|---|---|---|---|---|
| A | 0.10 (0.15), 154 (156) | 0.25 (0.25), 86 (86) | 0.25 (0.31), 419 (421) | 1.40 ms | 4,577 |
| B | 0.10 (0.10), 152 (156) | 0.22 (0.22), 86 (86) | 0.030 (0.044), 69 (69) | 1.41 ms | 4,576 |
| C | 0.18 (0.19), 209 (213) | 0.33 (0.33), 135 (135) | 0.048 (0.056), 73 (74) | 2.14 ms | 4,555 |
| D | 0.09 (0.11), 149 (157) | 0.20 (0.23), 91 (93) | 0.030 (0.049), 68 (69) | 1.34 ms | 4,899 |
| E | 0.10 (0.15), 213 (229) | 0.21 (0.28), 141 (154) | 0.028 (0.054), 69 (72) | 1.37 ms | 5,075 |
| P | 0.26 (0.30), 10,405 (10,410) | 0.27 (0.27), 100 (100) | 0.20 (0.25), 418 (419) | 4.93 ms | 6,145 |

In P each sensor costs 5 MB, nearly all of it the Go runtime's, and the simulator costs 12 times the CPU. Its labels are A's: all healthy parts `complete`, and 99.9% of readings with two witnesses. Its 20 loads each add watchers, hence the extra queries.

## The fault plan on six machines

Six machines ran `storm` with seepage in 30 subregions for 560 s at 300 queries a second (commit `55045f5`). One ran the field and the load. Five had one core and six storage nodes each, and two of those a control process too. In turn:

| Fault | Lasted |
|---|---|
| Power loss, with unsynced writes dropped, on a storage machine; later on one with control too | 20 s; 10 s |
| A machine with control cut off; later another machine, one way | 25 s; 20 s |
| Power loss on all five at once | 5 s |
| A machine paused | 15 s |
| The five split two against three, with a control process on each side | 25 s |
| A machine with control destroyed, and replaced by an empty one | 42 s |
| A storage machine's clock set a day ahead, then back | 25 s |

No promise was broken in 172,809 answers. Nodes answered again 3.1 s after a repair at the median, and 10.3 s at worst. The 2,511 queries that failed found no control process ready, about 8 s of traffic. One guard was missed: 205,930 listed gaps were needless. During the split neither control process can read some logs, so it lists readings that are stored as missing.
