# 125 shards on a quiet machine

## The question

[Both earlier](neighbours.md#measurements) [runs](wide-reads.md#125-small-shards) of 125 small shards had too few cores, so they showed counts, and neither CPU nor times. Is a shard's cost level, and what do the national center's reads take?

## Method

One virtual machine of 32 cores ran nothing else. `298ba622` and `bc34e897` ran in turn, three times each. They do not differ by more than their runs do, so ranges are over all six.
Stores were in memory, since 875 of them on one disk would measure that disk. There was no delay between processes.

- `FAULTS=1 bench/width/national.sh` had 26 cores, and used 9 to 21 of the machine's. Shards have 4 subregions of 20 sensors, and a third flood. The load is 20 consoles and 5 streams of everything alarming, and later 100 queries a second of the middle shard.
- `SHARDS=8` and `SHARDS=25` ran on the same cores, and ended before the faults.
- `bench/width/hot.sh` had the other six.

The replies of these loads are timed, and counted as failed if they are refused or, for a district or a stream, `unavailable`. Their rows are not checked.

## A shard's cost

The middle shard's two replicas together, over 15 s of the national load. Earlier runs had the district's own queries on too, which cost the same at any width and so flattered the ratio.

| Shards | Cores | Memory, MB | TCP, KB/s | Connections |
|--:|--:|--:|--:|--:|
| 8 | 0.074 to 0.077 | 159 to 162 | 112 to 117 | 136 |
| 25 | 0.073 to 0.079 | 164 to 168 | 110 to 116 | 214 |
| 125 | 0.076 to 0.080 | 167 to 169 | 128 to 133 | 214 |
| 125 over 8, in one run; the target is 1.2 | 1.00 to 1.04 | 1.03 to 1.06 | 1.11 to 1.19 | **1.57** |

**Connections miss, and do not grow.** A process links to every shard within about 35 subregions, since a digest may be carried 30. Eight shards of 4 are 32 subregions, so the small network lacks half of those neighbours. From 25 shards on the count is the same to the connection.
With shards of 200 the reach is one shard each way. Meeting the figure at this size would take a shorter reach, which would lose carried readings to please a benchmark.

Bytes rise by a sixth between 25 and 125 shards. I did not trace that.

## Times at 125 shards

Each state lasts 15 s. Milliseconds: the range of the six medians, and then of the six p99s. A p99 of an overview is about the second worst of 150.

| | Overview | `latest` | Alarm list | The district | Failed, of its 1,500 |
|---|--:|--:|--:|--:|--:|
| All is well | 18 to 22; 36 to 69 | 21 to 26; 41 to 92 | 12 to 17; 51 to 128 | 2 to 3; 18 to 26 | 0 |
| 5% of processes are slow, from here on | 77 to 81; 186 to 279 | 80 to 83; 137 to 316 | 14 to 28; 129 to 217 | 2 to 3; 18 to 86 | 0 |
| One site is dead | 74 to 78; 158 to 297 | 73 to 80; 108 to 428 | 10 to 16; 173 to 313 | 2; 23 to 85 | 0 |
| It restarts | 81 to 90; **1,713 to 2,326** | 81 to 87; **1,529 to 2,175** | 24 to 44; **1,058 to 1,946** | 3 to 7; **1,598 to 2,151** | **56 to 201** |
| The 30 s after that | 76 to 84; 115 to 169 | 76 to 81; 92 to 144 | 11 to 19; 59 to 114 | 2; 16 to 21 | 0 |
| Target | 100; 1,000 | 100; 1,000 | 100; 1,000 | 100 at p99 | 0 |

No national list failed in any state. The streams had a label every 0.5 s, and 0.72 s at p99, but for the restart: in five runs of six, three to five of them then went 2 s without one.

**The restart misses, for a few seconds.** 125 processes start at once, on the cores that also serve. Every sort of request is then late by about the same 2 s, even the alarm list, which needs no storage node. Five runs' first refusal was for a client's share of the server.
With 5 shards the same restart refused nothing, and the district's p99 was 59 ms. So I take it for a few seconds of full cores, which two sites do not share. But cores were sampled only every 15 s, where that spell has 17 or 18, so that is not shown.

The network was up 46 s after its start, and `levee status` ended with every process up.

## With every gateway dead

All four were killed, with the slow processes still slow. Then `levee settings set` gave the network a webhook, and a rule that every reading meets was applied.
In all six runs **125 of 125 shards answered, and 125 had posted a danger within 4 s.** Each of 510 to 532 events came at most twice, and the largest had 2.7 KB.

## A hot shard

Sixteen subregions, asked by 32 clients in a closed loop for 3 s each way, in 18 turns. Each figure is over the direct one of its turn: the median, and the range.

| | Directly, answers a second | Go client; target 0.9 | A gateway; 0.6 | A far control process; 0.6 |
|---|--:|--:|--:|--:|
| A core for each replica | 3,830 | 1.12 (0.96 to 1.39) | 0.79 (0.63 to 1.07) | 0.60 (**0.49** to 0.78) |
| One core for both | 3,270 | **0.85** (0.79 to 1.01) | 0.85 (0.75 to 1.04) | 0.65 (**0.58** to 0.85) |

**The earlier 0.83 to 0.91 came from putting both replicas on one core.** The Go client shares a busy shard's queries between them. On one core that gains nothing, and each replica then sends probes of its own. Placement keeps replicas on different machines, and with a core each the client met its target in every turn.
It gains only an eighth from the second core, since the clients have two cores and all 80 storage nodes another two.

A far control process passes the query to a gateway, which is two hops. It is at its target in the median, and under it in about half of the turns. Both hops share two cores with the storage nodes here, and the earlier 1.1 had a core for each.

## A minute of the whole levee

`FLAGS='-only minute -for 15s' bench/width/run.sh`, three runs of `bc34e897`, with stores on disk: 25 shards of 8 subregions and 40 sensors each, and 300 queries a second in each shard.
One client's answers took 8 to 10 ms typically and 17 to 20 at p99, and all 4,943 were right. The districts' 7,450 a second took 3 to 4 ms, and 12 to 16 at p99.

The target of about 80 and 500 ms is for full shards on many machines. This shows only that 25 busy shards add no wait of their own. [There](surge-again.md), the slowest storage machine sets the time.

## Short replies

One look at a calm network of 25 shards, 50 subregions and 20 districts, on `dfa0c907`: by district, the overview had 2.4 KB, the status 2.1 and the alarm list 1.7. The target is 20. While all is well, they have an entry for each district and none for a subregion.
