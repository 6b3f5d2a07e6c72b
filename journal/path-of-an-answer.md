# The path of an answer

## The problem

The target is 2.5 times PostgreSQL's rate, and it is still missed. [Answers with gaps](answers-with-gaps.md) became three times as fast, and the others a fifth faster at most.

The benchmark could not show small gains. It asked a replica that might or might not lead, and its checks took five cores from storage. Now it picks the replica by `levee_nodes_led`, gives the clients cores of their own, and alternates the systems. It still checks every answer, and now its labels and silent sensors too. That is affordable because an entry whose bytes have been seen before is looked up, not decoded.

## Where it stands

This is `d6eb5239` on a quiet 32-core AMD EPYC, with 4 cores for each system. Unless a row says otherwise, 256 clients ask the leader, and storage is elsewhere. Figures are medians (ranges) of three rounds of one second. No answer failed its check.

```sh
go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin -each 1s -storage elsewhere,same -workloads example
```

| Workload | Answers a second | PostgreSQL's | Ratio | Target |
|---|---|--:|--:|--:|
| Example, at the leader | 23,100 (22,300-24,900) | 14,100 | **1.64** | 2.5 |
| At a follower | 21,700 (20,700-22,200) | 13,900 | **1.56** | 2 |
| With TLS on both | 19,600 (18,800-21,900) | 12,300 | **1.59** | 2 |
| Varied | 20,900 (19,700-22,100) | 15,000 | **1.39** | 2 |
| Varied, and skewed | 19,500 (19,400-20,600) | 15,500 | 1.26 | |
| With 180 gaps | 13,300 (13,100-13,900) | 12,400 | **1.07** | 1.5, with 200 |
| Around a dead node | 22,300 (21,600-22,800) | 11,700 | 1.91 | |
| Around a lying node | 23,700 (22,200-29,100) | 13,900 | 1.71 | |
| Storage on the same cores | 15,800 (13,900-16,900) | 14,000 | **1.13** | 1.5 |
| The same with 1,024 clients | 21,700 (19,700-22,800) | 13,600 | **1.60** | 2 |

| Clients | Answers a second | Roofline | Share | Target |
|--:|--:|--:|--:|--:|
| 8 | 3,000 | 3,600 | 84% | 70% |
| 32 | 7,500 | 9,300 | 81% | 65% |
| 256 | 22,000 | 58,000 | **38%** | 65% |
| 1,024 | 24,600 | 78,900 | 31% | |

`a52f461b`, from before this work, was run once between those runs. It gave 4,400 a second with gaps, or 0.39 times PostgreSQL, and 19,200 without, or 1.57. PostgreSQL was an eighth slower in that run, so some of the gain from 19,200 to 23,100 may be the machine's.

## PostgreSQL had a better index

At `d6eb5239` PostgreSQL's only partial index began at 70 kPa. The example asks for values above 80, where one of Levee's bands begins, so PostgreSQL now has an index that begins there too. The ratios of that commit are too high for every workload but the varied ones, which cannot use it.

These are for the example with 256 clients, on two cores of a busy machine: medians (ranges) of three rounds, taken in turn.

| Index | Answers a second | CPU for each |
|---|---|--:|
| By time | 2,900 (2,800-2,900) | 699 µs |
| By time, above 70 | 12,500 (12,300-12,700) | 151 |
| By value | 15,500 (15,300-15,600) | 122 |
| By time, above 80 | 22,400 (21,800-22,700) | 82 |

In a later run Levee took 90 µs and that index 87. The ratio of their rates was 0.72, but Levee's 200 storage nodes had only two more cores. A pool of 8 connections in place of 32 changed PostgreSQL's median rates by 4% at most.

## What limits it

CPU does. An answer costs 161 µs, and 2.5 times would need about 110. With 1,024 clients probes are four times rarer, and it still costs 149.

| Part of the profile, on a busy machine | Share |
|---|--:|
| `net/http`, its deadlines, and the socket's reads and writes | About 30% |
| Probes | About 20% |
| The parts | 13% |
| JSON | 4% |
| The watermark | 2%, from 4.5% |

The last three take 8 µs in a loop and about 30 in the server. The time is on the first load of each object, so it seems to be misses of the processor's cache. Even if they were free, the ratio would be about 2.

## Each change's own gain

These were switched on and off in one running network, seven times each, on two cores of a busy machine. The ranges are wider than the gains, so neither of the first two is shown to gain anything.

| Change | Answers a second under TLS: without | With |
|---|---|---|
| A query arrives without the process's lock while a sweep runs | 6,900 (6,200-9,200) | 7,700 (5,400-8,100) |
| A response leaves in one write | 7,100 (6,100-8,800) | The same runs |

Without TLS all three medians were within 4%. Queries still get their rounds under the lock, in `admit`. So the duty engineer's probes still pass the others, and the clock is checked as before.

| Change | Before | After |
|---|--:|--:|
| The Go client reads 320 rows and 200 gaps: Arrow | 897 µs | 278 |
| The same in JSON | 1,120 µs | 233 |
| The server writes them as CSV | 292 µs | 63 |
| An overview of every row counts without listing: 10 minutes; `last=1h`, holding under half an hour | 17; 28 ms | 18; 28 |

Those are single runs. The overview's change gained nothing that could be seen, and its time has not been traced further.

## What gained nothing

- **Fewer probes.** We guessed that the sweep ran too fast for a busy process. Four slower pacings cut the count from about 0.97 an answer to as few as 0.6, and each lowered the rate. On the same cores, the best of three was level.
- **Huge pages.** Collapsing a running process's heap into them changed its CPU for an answer by less than the noise.

## A collapse found on the way

A follower that was starved of CPU for some seconds did not recover. While its clock was in doubt it looked at every sensor's last report for each subregion, and its timer started a new tick before the last had ended, so 640 ticks queued on its lock. Rings no longer overlap.
