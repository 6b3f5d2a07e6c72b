# The path of an answer

## The problem

The target is 2.5 times PostgreSQL's rate, and it is still missed. [Answers with gaps](answers-with-gaps.md) became three times as fast, and the others a fifth faster at most.

The benchmark could not show small gains. It asked a replica that might or might not lead, and its checks took five cores from storage. Now it picks the replica by `levee_nodes_led`, gives the clients cores of their own, and alternates the systems. It still checks every answer, and now its labels and silent sensors too. That is affordable because an entry whose bytes have been seen before is looked up, not decoded.

## Where it stands

This is `2b9ac56a` on a 32-core AMD EPYC that ran nothing else, with 4 cores for each system and PostgreSQL 18's best index. Unless a row says otherwise, 256 clients ask the leader and storage is elsewhere.
Figures are medians (ranges) of three rounds of 1 s, in turn. No answer failed its check. **Every ratio is a miss.** The *floor* is the roofline behind `net/http`.

```sh
go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin -each 1s -account -workloads gaps,tls,example:256,follower,varied
go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin -each 1s -account -workloads example:256:1024 -storage same
```

| Workload | Answers a second | PostgreSQL | Ratio | Target | Roofline | Floor | That over PostgreSQL |
|---|---|---|--:|--:|--:|--:|--:|
| Example | 23,200 (22,600-23,400) | 15,900 (15,100-18,000) | **1.46** | 2.5 | 50,200 | 37,100 | 2.33 |
| At a follower | 23,500 (23,000-24,200) | 16,500 (14,500-18,600) | **1.43** | 2 | Not measured | | |
| TLS on both | 21,100 (20,800-22,700) | 16,500 (15,800-16,900) | **1.28** | 2 | 46,400 | 27,900 | 1.69 |
| Varied | 22,000 (21,500-22,600) | 14,900 (12,800-15,500) | **1.48** | 2 | 64,000 | 41,500 | 2.78 |
| 187 gaps | 19,500 (18,500-20,600) | 18,900 (18,300-19,200) | **1.03** | 1.5 | 45,100 | 33,900 | 1.79 |
| Storage on the same cores | 15,400 (13,100-16,400) | 15,600 (14,500-19,300) | **0.99** | 1.5 | 27,300 | 21,700 | 1.39 |
| The same with 1,024 clients | 19,200 (19,000-22,400) | 15,700 (14,900-19,300) | **1.22** | 2 | 58,100 | 36,600 | 2.33 |

The example's share of the roofline was 89, 80 and **46%** with 8, 32 and 256 clients, for targets of 70, 65 and 65.
**Only answers with gaps have become cheaper** since [the table before](#before-the-fourth-round), by 5%. The other ratios moved with the machine: PostgreSQL gave a fifth less for the example here, and Levee a twelfth.

A proof took 170 ms (149-207) at the leader and 187 (164-215) at a follower, for a target of 300. The slowest list took 5.0, an overview 10.4, and a stream's first answer 3.6.

### From the floor to the product

`-account` runs each server for 4 s more under Go's profiler, and divides its CPU time by where the samples lie. Each line is Levee's µs less the floor's, so the lines add up but for rounding.
A column is one round of about 1,500 samples, so a line is good to about 2 µs. That on the same cores was a fifth slower than the median. A follower is set against the leader's floor, though it sends no probes.

| µs | Example | Follower | TLS | Varied | Gaps | Same cores | With 1,024 | What demands it |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| **The floor** | **104** | **104** | **134** | **96** | **134** | **178** | **104** |  |
| Sealed probes, and the standing that each reply gives | 13 | -6 | 6 | 12 | 14 | 27 | 8 | Promise 4: a reply must be fresh and the node's own |
| Watermark, parts and totals | 20 | 25 | 21 | 24 | 23 | 25 | 16 | The label, and every gap up to the watermark |
| JSON | 6 | 9 | 6 | 14 | 14 | 11 | 8 | The answer itself. The floor has ready bytes |
| Readings, audits and alarms | 6 | 5 | 3 | 5 | 5 | 9 | 3 | The network reports meanwhile |
| Storage and the twin, beyond echoes | 0 | 0 | 0 | 0 | 0 | 28 | 8 | The same |
| Token, parameters, clock, headers and metrics | 15 | 17 | 17 | 18 | 15 | 16 | 15 | Revoked tokens, and no window from a wrong clock. Metrics are no promise |
| The gate, and the watch over a slow reader | 13 | 13 | 14 | 14 | 10 | 11 | 13 | The duty engineer's priority, and bounded memory |
| `net/http` and TLS, beyond the floor's | 7 | 9 | 3 | 4 | 7 | 11 | 5 | Nothing |
| Allocating and collecting | 6 | 6 | 6 | 8 | 8 | 11 | 5 | Nothing |
| Sockets, the scheduler and idle cores | -8 | 2 | -25 | -7 | -20 | 1 | 4 | Nothing |
| **Levee** | **181** | **183** | **186** | **186** | **210** | **328** | **188** |  |
| The target allows | 101 | 121 | 121 | 134 | 141 | 171 | 127 |  |
| That leaves above the floor | -3 | 18 | -13 | 39 | 7 | -7 | 23 |  |
| The seven lines that something demands | 73 | 62 | 68 | 86 | 81 | 127 | 71 |  |

- **The example, TLS and the same cores** are out of reach behind `net/http`, even with a free answer.
- **The other four are not shown to be impossible.** Something demands the work of seven lines, but not its price. Their sum would have to fall by 71% at a follower, 55 for varied queries, 91 with gaps and 68 with 1,024 clients, if the last three lines came to nothing.
- **No line is over a seventh of an answer's time.** Within a line, `perf` showed no function of Levee's with over 3% of the process.
- Our estimate from a slow load, below, gave the checks and the gate 10 µs. At full speed they take 29, more than the example's parts and JSON. A request takes the gate's lock about nine times, and others for the stall detector, the shedder and the table of sockets. That these lines move between cores is a guess, and the next thing to try.

### The fourth round

| Change | Its own gain |
|---|---|
| `cdc49b7e`, `dc7ef888`: [a view keeps its cuts and their text](answers-with-gaps.md#keeping-the-cuts) | With gaps, 18,200 (17,800-19,000) a second became 19,100 (18,900-19,700). Parts and JSON fell from 56 µs to 35 |
| `ef806b11`: a proof reads consecutive batches in one scan | Little: reading them took 56 ms, and now takes 49 together with the index |
| `6a91b9e0`: one reading's tag is enough to take a batch | Checking tags fell from about 95 ms to 50 |
| `1f324841`: sixteen slots to a key of the map | The rest of choosing batches fell from about 50 ms to 40 |

The last three are from one profile of 14 proofs before them and one after, on busy cores. Together they took a proof from 351 ms (331-405) to 188 (166-233), in three runs each in turn on quiet ones.
A proof still runs on one core. More were not tried, since it meets its target and they would be taken from live queries. Nothing was found for varied queries: what they add is waiting for five bands' excerpts to come from memory.

## Before the fourth round

This is `1c13adec` on a 32-core AMD EPYC that ran nothing else, with 4 cores for each system and PostgreSQL 18's best index. Unless a row says otherwise, 256 clients ask the leader and storage is elsewhere.
Figures are medians (ranges) of three rounds of 1 s, in turn, by [the same commands as before](#on-a-busy-host). No answer failed its check. **Every ratio is a miss.**
The host was calmer, but not calm: its cores waited a ninth as long as they ran. The table was not measured again after the changes below.

| Workload | Answers a second | PostgreSQL | Ratio | Target | Roofline | Roofline behind `net/http` | That over PostgreSQL |
|---|---|--:|--:|--:|--:|--:|--:|
| Example | 25,300 (24,800-26,100) | 20,300 | **1.25** | 2.5 | 63,300 | 38,300 | 1.89 |
| At a follower | 26,000 (23,300-28,100) | 20,100 | **1.29** | 2 | Not measured | | |
| TLS on both | 22,300 (21,800-23,200) | 18,000 | **1.24** | 2 | 46,200 | 30,200 | 1.68 |
| Varied | 25,400 (25,000-25,400) | 16,500 | **1.54** | 2 | 70,300 | 43,800 | 2.66 |
| 189 gaps | 17,500 (17,000-19,800) | 19,300 | **0.91** | 1.5 | 41,000 | 32,300 | 1.68 |
| Storage on the same cores | 17,300 (16,800-17,300) | 19,700 | **0.88** | 1.5 | 34,500 | 25,400 | 1.29 |
| The same with 1,024 clients | 25,200 (24,400-25,300) | 18,900 | **1.33** | 2 | 69,600 | 42,400 | 2.24 |

The example's share of the roofline was 92, 81 and **40%** with 8, 32 and 256 clients, for targets of 70, 65 and 65. Behind `net/http` the roofline itself has 60% with 256.
So the busy host had flattered Levee: it cost PostgreSQL a quarter of its rate, and Levee a seventh.

### Where each microsecond goes

These are µs of the 4 cores for one answer, from the rates above.

| | Example | Follower | TLS | Varied | Gaps | Same cores | With 1,024 |
|---|--:|--:|--:|--:|--:|--:|--:|
| The roofline: sockets and bare probes | 63 | (63) | 87 | 57 | 98 | 116 | 57 |
| `net/http` adds | 42 | (42) | 45 | 34 | 26 | 41 | 37 |
| Levee adds | 53 | (49) | 47 | 67 | 105 | 75 | 65 |
| **In all** | **158** | **154** | **179** | **158** | **229** | **232** | **159** |
| The target allows | 79 | 99 | 111 | 122 | 138 | 135 | 106 |
| That leaves for Levee | -26 | (-6) | -21 | 31 | 14 | -22 | 12 |

- **The example, TLS, the same cores, and 65% of the roofline (97 µs)** are out of reach behind `net/http`, even with a free answer.
- **A follower** is shown with the leader's floor. Its own is lower, since it sends no probes: they are a tenth of the leader's profile. That would leave it about 10 µs.
- **Varied queries, gaps and 1,024 clients are not at a floor.** Levee's own work would have to shrink by 54, 87 and 82%.

Levee's part is divided here in proportion to `perf` profiles under `wrk`. **It is an estimate.** The whole network shared 3 busy cores and gave 3,000 to 6,000 answers a second, which overstates probes and background work. The profile with gaps is of `25d72119`, with longer answers of 120 KB. TLS and the same cores have no profile of their own.

| µs | Example | Follower | Varied | Gaps | Why it stays |
|---|--:|--:|--:|--:|---|
| Sealing probes, reading replies, each subregion's standing | 15 | 8 | 17 | 18 | Every answer rests on later probes. 200 nodes over 256 clients is 0.78 each, and 0.77 were measured |
| Parts, watermark and totals | 10 | 11 | 15 | 28 | Each window ends at its own time, so counts and gaps differ |
| JSON | 3 | 3 | 6 | 18 | Rows' text is shared already, but a gap's two times are not |
| Readings, audits and alarms | 8 | 8 | 8 | 12 | The network reports meanwhile. PostgreSQL's table is still |
| Allocating and collecting | 7 | 7 | 8 | 13 | It is spread over many small objects, some of them `net/http`'s |
| The token, parameters and clock | 5 | 6 | 7 | 8 | Each is checked once |
| The gate, and the watch over a slow reader | 5 | 6 | 6 | 8 | They keep the duty engineer's priority |

With free parts and JSON, varied queries would reach 1.8 times PostgreSQL, and gaps 1.1.

### The other targets

`-workloads singles,follower-singles` times one request at a time through the Go client. These are medians in ms, from the same run. The overviews are of the whole levee, and the hour held about 20 minutes of readings.

| | Leader | Follower | Target |
|---|--:|--:|--:|
| A proof of the example | **311** (248-371) | 289 (224-335) | 300 |
| Alarms; status; the operator log | 2.3; 4.7; 2.4 | 2.3; 5.1; 2.2 | 10 |
| An overview above 80 kPa; of an hour's every row | 10.0; 12.7 | 9.5; 11.5 | 20 |
| A new stream's first answer | 3.2 | 3.5 | 20 |

A proof runs on one core. In a profile with gaps, a quarter was reading and parsing batches, a fifth tags, a sixth the map of reports, a seventh finding the slots that batches tell of, and a tenth signing.

`levee bench peak --rate 3000 --seed 52001 --warmup 30s --for 60s` on 8 cores, with all five changes below, gave a p99 of 25.7 ms away from the starved node, for a target of 50. Every guard held, and no promise broke in 270,408 answers.

### The third round

**No change is shown to raise the rate.** `BenchmarkAnswer/dead` ran five times each, in turn, while networks started on other cores. Without a change it took 36 µs (30-37).

| Change | Its own gain | Kept |
|---|---|---|
| `a22a45c6`: a gap's times are written without a call | None: 37 µs (31-42) | No |
| `a507502b`: with that, a cut is filled in place | None: 39 µs (33-50) | No |
| `9ed2db62`: a list of excerpts borrows its room once it has a core | Within the noise: varied queries went from 19,800 (18,500-20,200) to 20,400 (19,400-22,800) | No |
| `89d65457`: passages reuse their readings, which were 15 MB of garbage a second | Not measured by itself. With the three above, gaps went from 15,400 (15,100-16,300) to 15,100 (14,600-16,800), with 20 more gaps | Yes |
| `1c2fd0b2`: a proof chains its unread reports in one slice | 424 ms (384-438) to 370 (361-434). The ranges overlap | Yes |

The last three compare networks of `25d72119` and of the new code, three times in turn, on a host that was a fifth slower than the one above. We had guessed 2% for each of the first three.

## On a busy host

This is `1e29c25f` on a 32-core AMD EPYC that ran nothing else, with 4 cores for each system and PostgreSQL's best index. Unless a row says otherwise, 256 clients ask the leader and storage is elsewhere.
Figures are medians (ranges) of three rounds of 1 s, in turn. No answer failed its check. **Every ratio is a miss.**

```sh
go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin -each 1s -workloads gaps,tls,example:8:32:256,follower,varied
go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin -each 1s -workloads example:256:1024 -storage same
```

| Workload | Answers a second | µs each | PostgreSQL | Ratio | Target | It needs | Roofline | Roofline behind `net/http` |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Example | 21,800 (20,600-22,800) | 164 | 14,700 | **1.49** | 2.5 | 36,700 | 35,900 | 30,700 |
| At a follower | 23,600 (22,700-23,800) | 152 | 14,500 | **1.62** | 2 | 29,100 | As above | As above |
| TLS on both | 18,500 (17,100-20,000) | 202 | 13,000 | **1.41** | 2 | 26,100 | 26,000 | 21,800 |
| Varied | 21,500 (20,800-21,500) | 179 | 11,600 | **1.85** | 2 | 23,300 | 56,400 | 38,900 |
| 189 gaps | 15,900 (15,500-16,000) | 234 | 14,600 | **1.09** | 1.5 | 21,900 | 24,700 | 22,300 |
| Storage on the same cores | 15,400 (15,000-16,400) | 240 | 13,500 | **1.14** | 1.5 | 20,200 | 30,100 | 23,100 |
| The same with 1,024 clients | 21,200 (20,900-21,200) | 181 | 13,800 | **1.54** | 2 | 27,600 | 64,100 | 39,000 |

The example's share of the roofline was 84, 91 and **61%** with 8, 32 and 256 clients, for targets of 70, 65 and 65.

The machine's host was busy: its cores waited a fifth as long as they ran for the first five rows, and 3% for the last two. That hurt PostgreSQL and the roofline too, so **the ratios and shares may flatter Levee**.
An hour before, on a calm host, PostgreSQL gave 18,600, the roofline 63,600, and the old code 23,800 (one round, 1.28 times). Against that roofline the share is nearer 45%. The TLS roofline also makes a write for each record, so it is low.
With 200 gaps, `a8ee8698` and this commit were run in turn: 13,000 (12,300-13,700) and 15,700 (15,500-16,000) a second, or 1.21 times. The other rows have no such pair.

### What limits each

These are shares of the control process's CPU, in %, by `perf` on 3 cores of a busy machine, with about 1.1 probes an answer. Multiplied by a row's µs they give a rough account of it.

| | Example, TLS | Varied, TLS | Gaps | Gaps, at a follower |
|---|--:|--:|--:|--:|
| The kernel reads the request and takes the answer | 14 | 13 | 16 | 17 |
| `net/http`, and TLS | 25 | 20 | 14 | 16 |
| Sending probes, reading replies and timers | 23 | 21 | 22 | 8 |
| Scheduler, allocating and collecting | 12 | 12 | 10 | 15 |
| The token, parameters, clock and gate | 11 | 10 | 10 | 12 |
| Readings, audits and alarms | 3 | 5 | 6 | 6 |
| **Parts, watermark, totals and JSON** | **12** | **20** | **24** | **27** |

- **The example and TLS** need more than the roofline gave behind `net/http` in that run. They need a cut of 40 and 29%, and a free answer would give about 12.
- **Gaps** need a cut of 27%, to within 2% of that floor, and a free answer would give 24. Levee sends 77 KB, while PostgreSQL lists no gaps.
- **A follower** needs a cut of 19%, to within 5% of the leader's floor.
- **Varied queries** need 8%, and are not at a floor. About 20 µs is waiting for excerpts and their text to come from memory.
- **On the same cores** storage and the twin add about 75 µs to the leader's 164. The roofline's nodes take no readings. With 1,024 clients probes are few, and the cut that is needed is 23%: also not a floor.

## The second round

Commit `f6d2d823` has a process flip its switches 20 times a second under `wrk`. Figures are the median of each round's ratio, with its 95% interval, over 150 rounds of the example on 4 quiet cores. With no switch it gave 27,000 a second, at 136 µs.

| Switch | Rate | CPU for an answer | Outcome |
|---|---|---|---|
| Each part by itself, and not 16 under one hold of the lock | 0.945 (0.929-0.967) | 1.074 (1.041-1.087) | They are read in one go |
| No [timers for deadlines](http-server.md#deadlines) | 1.052 (1.015-1.074) | 0.944 (0.918-0.975) | They are lazy |
| The sweep slows at 96 waiting answers, not 32 | 1.020 (0.984-1.055); 1.06 and 1.09 on a busy machine | 0.992 | Kept |
| No loading ahead | 1.011 (0.983-1.029) | 0.987 | It stays, since it saves varied queries 8 µs in a profile |
| The gate gives out all 4 cores | 0.959 (0.926-0.989) | 0.997 | No |
| That, and an answer keeps its core while it is sent | 0.984 (0.963-1.004) | 0.951 | No |
| The reader of replies sends the probes | 1.021 (0.995-1.039) | 0.991 | No |
| Three times the probes on their way | 1.017 (0.991-1.032) | 1.002 | No |

Picking rows within a band by a mask took `BenchmarkAnswer` from 20 µs (18-31) to 16 (15-27). Huge pages and profile-guided compilation changed nothing that a profile could show.
We had guessed 3% for reading parts in one go, and 15 for fasthttp, which gave [12 at most](http-server.md#fasthttp).

## Before the second round

Every ratio to PostgreSQL below is a miss. These are from a quiet 32-core AMD EPYC, with 4 cores for each system, 256 clients and PostgreSQL's best index.
They were taken before [the last three changes](#the-last-three-changes), which save 5% of an answer's CPU.

| Figure | Measured | Target |
|---|--:|--:|
| The example: 22,200 answers a second at 170 µs each, against PostgreSQL's 20,800 | **1.07** | 2.5 |
| Its share of the roofline's 61,400 | **36%** | 65% |
| Varied queries | **1.27** | 2 |
| Storage on the same cores | **0.76** | 1.5 |

## Every workload, against a poorer index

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

CPU does. On 4 cores the roofline has 65 µs for an answer. To reach 65% of it Levee would have to take 100 µs, and for 2.5 times PostgreSQL 77.
So that target leaves 12 µs for all that the roofline does not do. It does not use `net/http`: it takes each read for a request. Nor does it check a token, seal a probe, take a reading or build an answer.

These are `perf` profiles of both on 4 cores of a busy machine, after the last changes. There were 200 subregions in `calm`, on tmpfs, and `wrk` asked the leader over 256 connections.
Each sample counts in one row. Levee gave 23,600 answers a second.

| µs for an answer | Levee | Roofline | Beyond it |
|---|--:|--:|--:|
| The kernel takes 31 KB, and wakes the client | 17 | 19 | -2 |
| Sending probes | 13 | 9 | 4 |
| Reading replies and readings, and the node's timers | 16 | 4 | 12 |
| Reading a request: `net/http`'s parser, deadlines and background read | 19 | 4 | 15 |
| The response's headers and deadlines | 10 | | 10 |
| The token, the query's parameters, the clock, metrics | 11 | | 11 |
| Waiting for probes, and the gate | 9 | 4 | 5 |
| 16 parts, and the watermark | 21 | | 21 |
| JSON | 6 | | 6 |
| Allocating and collecting: about 40 objects, 5 KB | 9 | 1 | 8 |
| **Work** | **131** | **41** | **90** |
| Go's scheduler | 8 | 32 | |

The roofline's echoes had too few cores here, so it gave only 17,700 a second, and its scheduler's time is that of idle threads. Levee's 4 µs of headers that are written inside the gate's `Send` are taken from an earlier profile.
The machine's speed varies: without `perf`, two seconds before, Levee took 93 µs. Shares hold better than sums.

Of the 90 µs, `net/http` with its headers is 25, building the answer 27, real probes and readings 16, checks and fairness 16, and memory 8.
**A free answer would not meet either target, and nor would a free HTTP server.** They are a fifth of the CPU each. From about 160 µs on the quiet machine, both together would give about 100: 65% of the roofline, and 1.9 times PostgreSQL.

Four cores show no one cost that one core hides. Spinning on locks is 1 to 2%, the collector 3%, and the scheduler 5%. The busiest function of Levee's own has 2%.
The rest seems to be memory, since a request runs in several stints, each on whichever core is free. That is a guess: this machine has no counters for the cache.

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

## The last three changes

Runs of a second cannot show a gain of 2% here. So the commit "Try six ways to a cheaper answer" has a process flip its switches 40 times a second, in random order, and count its own CPU under each setting.
The load was that of the profiles above. Figures are the median of each round's ratio to no change, with its 95% interval, over 500 or 800 rounds.

| Change | CPU for an answer | Kept |
|---|---|---|
| The guarded clock takes its lock once a millisecond, not at every reading | 0.985 (0.964-1.006) | Yes |
| Whoever releases a query queues it for a core, so it wakes once | 0.988 (0.970-1.006) | Yes |
| **Those two** | **0.968 (0.951-0.983)** | |
| 16 parts' excerpts are loaded in short loops first, so that misses overlap | 0.992 (0.975-1.006) | Yes |
| The same for their text | 1.005 (0.988-1.030); 0.981 in an earlier run | Yes |
| **Both kinds of loading** | **0.982 (0.972-0.996)** | |
| A write gets its deadline and timer only if it must wait | 0.999 (0.970-1.014); 0.989 (0.974-1.005) | No |
| A turn's end is looked for at every eighth part | 0.989 (0.973-1.005) | No |
| **All six** | **0.945 (0.930-0.956)** | |
| The gate gives out all 4 cores, not 3 (250 rounds) | 0.995 (0.970-1.014) | No |

No one change is shown to gain by itself, but both pairs are. We had guessed 5% for the loading, from where the profile's samples lay. Most of those only moved into the new loops.
`sendmmsg` was not tried: each storage node has a socket of its own, and the roofline, which uses it, spends only 4 µs less on sending.

A query is released under the process's lock, which must never wait for a crowd at the gate. So the gate's lock is only tried, and if it is taken the query queues by itself as before.

## An overview of an hour

It read 2.4 million rows, on one core. Now each block of 16 periods keeps a tally, as an excerpt without rows, and only the blocks at the window's ends are read.
In `BenchmarkOverviewOfAnHour` on a busy machine, the ledger's share fell from 26 ms to 5, in two runs each. It is 21 when the tallies must all be made. That is so for the first overview in a minute. One with bounds that touch the normal range still reads every row.

## What gained nothing

- **Fewer probes.** We guessed that the sweep ran too fast for a busy process. Four slower pacings cut the count from about 0.97 an answer to as few as 0.6, and each lowered the rate. On the same cores, the best of three was level.
- **Huge pages.** Collapsing a running process's heap into them changed its CPU for an answer by less than the noise.

## A collapse found on the way

A follower that was starved of CPU for some seconds did not recover. While its clock was in doubt it looked at every sensor's last report for each subregion, and its timer started a new tick before the last had ended, so 640 ticks queued on its lock. Rings no longer overlap.

## Shared silences and lazy timers on real processes

A build with `-race` ran 18 subregions under TLS. Sensors were killed, stranded, healed, retired and enrolled, a storage node died and came back, and readings expired. Queries had random kinds, bounds, windows, subregions and `km`.

- Of 30,559 answers, none listed as silent a slot that its asker had had before, or had parts whose `silent` differed from their gaps. Of the 11,154 that asked for everything, none left out a slot of a sensor that had been seen and never retired. There was no race.
- CSV and Arrow agreed with JSON in all 6,782 cases in which the JSON was the same before and after them.
- A connection with no hello, half a request or a stalled reader was closed after 10.2 to 11.2 s, and an idle one after 120. A slow reader, reuse after up to 25 s, and streams of 140 s over HTTP/1.1 and 2 all went on.
- Over HTTP/2, `curl` was cut off when it read 70 KB every 5 s, and not at 40 KB each second. `a8ee8698` does the same. It was not traced.

**Twice a late reading was still listed as silent.** The first case was not kept. In the second, one answer had the slot as a silence in subregion 13 and as a row in 14, and the next answer was right.
So the reading came between two parts, which need not be read under one hold of the lock. Nothing is hidden and no label is too good, but `totals` then counted the slot as delivered and as silent.
Each part now names the slots that it has gained since the answer began: `TestTotalsCountOnceASlotThatIsHeardBetweenTwoParts`. Its cost was not timed. [Two more cases](bugs/row-and-gap-at-once.md) were closed later.
`a8ee8698` took the lock for each part, so it should be no better, but showed no case in 38,494 answers without `-race`.
