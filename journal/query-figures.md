# Measuring query speed

These are the runs behind the [figures](../docs/figures.md#query-speed) of query speed, as they stood at `fea7ed1`.

```sh
go run ./bench/postgres -postgres /usr/lib/postgresql/18/bin
```

This needs Linux and more than 4 cores. It starts the full `calm` network with 15 minutes already in its logs, copies the readings
into PostgreSQL, and gives each system cores 0-3 in turn. For Levee that is all 200 storage processes and both control processes,
which keep taking readings. `-workloads` picks some of those below, and `-dir` names a running cluster of any release.

PostgreSQL has a still, frozen table for each of three indexes: by time, by value and then time, and by time of only the values over 70.
Scans are index-only, statements prepared, results binary, and 32 connections are pooled. Each line is compared with the best index for it.

Each answer is checked row for row against the copy; Levee's rows that are newer than the copy are checked only against the query's
bounds. An error, a refusal or an `unavailable` answer is a failure.

Neither system's rows are decoded until the clock has stopped. The clients need about as much CPU as Levee does, and the report warns if they
used over three quarters of their cores.

With `-alone`, only the control process that is asked has the cores. Storage is then elsewhere, as on a levee. The report says which comparison it is.

## Against PostgreSQL 18

Answers a second in JSON, from clients that send as fast as they are answered. None failed. These are single runs of `-rounds 1 -each 2s` at commit `275e931`, on an otherwise idle virtual machine
with 32 AMD EPYC cores. Its speed varies, so compare only within a line. Bold ratios miss their target.

`example` is above 80 kPa in 16 subregions for 10 minutes, about 320 rows. `varied` is above 72 to 95 kPa in 1 to 32 subregions for 1 to 10 minutes, about 185 rows.

| Storage is | Workload | Clients | Levee | PostgreSQL | Ratio | Target |
|---|---|---|---|---|---|---|
| On the same 4 cores | `example` | 256 | 15,817; 14,145 | 13,336; 11,170 | **1.19; 1.27** | 2 |
| … at `99ce283`, just before | `example` | 256 | 14,872 | 13,786 | 1.08 | |
| Elsewhere (`-alone`) | `example` | 256 | 20,810; 20,810 | 13,907; 12,626 | **1.50; 1.65** | 3 |
| | | 32 | 8,089; 6,676 | 14,571; 12,839 | **0.56; 0.52** | 1.2 |
| | `varied` | 256 | 19,083 | 11,631 | **1.64** | 2 |
| | | 32 | 7,000 | 14,524 | **0.48** | 1 |

The next figures are older, from the commit and the shared machine of [figures](../docs/figures.md#methods), with storage on the same cores. They are the median of three runs.

| Workload | Clients | Levee | PostgreSQL | Ratio |
|---|---|---|---|---|
| `example` | 8 | 1,409 | 8,311 | 0.17 |
| `flood`: 30% of the rows; about 9,500 rows of Arrow | 8 | 1,457 | 733 | 1.99 |
| | 32 | 2,414 | 779 | 3.26 |
| | 256 | 4,826 | 764 | 5.77 |
| `flood-json` | 32 | 1,486 | | |

`steady` is `example` at 300 a second, timed from when each was due. Its wait is in [figures](../docs/figures.md).

## Adding replicas

A replica costs storage nothing, and costs its [leader](../docs/storage.md#each-thing-crosses-once) about one message each way every 2 ms. These figures are for `example` in the full `calm` network, on the same machine and commit.
Each of 8 replicas had 2 cores, storage 6 and the clients 10. The client, which is not in the repository, had 256 connections to each replica and checked only statuses and labels.

| | Answers a second | p99 |
|---|---|---|
| One replica, as fast as it answers: four runs | 10,200 to 11,500 | 50 to 56 ms |
| Eight | 54,600 to 64,000: **5.5 times**, for a target of 7 | 67 to 105 ms |
| Eight, asked 30,000 a second: two runs | 30,000, none refused | 38 and 45 ms |

At the full rate the leader has no core to spare. The followers' clients then wait for its probes, and the followers use only about 1.4 of their 2 cores.

## The duty engineer in a crowd

The operator's token sends `steady` to one control process, while others use the viewer's token and ignore `Retry-After`.
These are single runs on the same machine, with storage on the same 4 cores and `-each 4s`. None of the engineer's queries failed.

| Workload | The others | The engineer's p99 | At `99ce283` | The others' refusals: p50, p99 | Memory, at most |
|---|---|---|---|---|---|
| `crowd` | 2,000 clients ask for `example` in step, 15 times a second | 51 ms | 128 ms | 15, 43 ms | 375 MB |
| `besieged` | 2,000 ask for floods without a pause, 6 for three hours of everything, and 100 read nothing | **125 ms** | 198 ms | 83, 551 ms for the floods | 519 MB |
| `downloads` | 40 ask for proofs and read nothing, and one reads a proof each second | **109 ms** | | 2, 10 ms | 520 MB |

The goal is 100 ms. With `-alone` the first two were 43 and 38 ms. Nobody was told that a subregion was `unavailable`, or blamed with a 429.
Clients that never pause are [paced](../docs/api.md#overload), which their next refusal's time includes. A query for every row may wait for a core and then be refused for memory: p99 4.7 s.

A control process whose disk stalls stops answering, as if it were paused, and clients [turn to a replica](../docs/operations.md#behind-nginx-or-haproxy). With 13 s added to each sync of the leader, `levee load` at 300 a second
had a median wait of 1.9 ms, a p99 of 183 ms and a worst of 453 ms. Every answer was `complete`.

## Each interface

Milliseconds for one request, the median of five, with the client on 4 cores. A command's time includes some 15 ms to start.

| | The example query | `pressure` for 15 minutes: 600,000 rows |
|---|---|---|
| `curl`: JSON, CSV, Arrow | 14, 13, 19 | 161, 172, 93 |
| `levee query`: table, JSON, CSV, Arrow | 19, 20, 17, 19 | 500, 434, 470, 340 |
| The Go client's `Query` | 3 | 139 |
| The Go client's `Stream`, to its first answer | 2 | 440 |
| `levee series --step 1m` over the same subregions and window | 25 | 64 |

`levee verify` takes about 0.4 s for a proof of 6 subregions and 10 minutes, which has 12,000 readings, on four cores of a busy machine.

## Where the time goes

Every answer waits for a fresh reply from each storage node concerned. By `perf`, a probe takes about 20 µs of CPU at each end, most of it in the
kernel and Go's scheduler, waking the other process. A bare exchange of datagrams between as many Go processes takes 21 to 33 µs in all.
An example query needs 18 replies, so its cost depends on how many queries share each probe: it pays for about 15 probes with 8 clients, and 5 with 32.

Above some 600 queries a second the control center sweeps its probes along the levee, and each serves every query that has gathered. About two dozen
are on their way at a time. While answers wait for a core the sweep slows, to 50 ms for 200 nodes, or 13 ms if a follower's query waits too.
The probes of a query on duty pass the sweep, while other queries outnumber those on duty four to one. Taking readings uses about a fifth of the 4 cores.
On Linux, `levee up` runs storage nodes under `SCHED_BATCH`, so that one which wakes does not take the control process's core.

No answer is cached. The first query to read 16 recent pages of a subregion leaves an *excerpt*: their rows in the bands that its bounds touch, and
the rows' JSON. Later queries pick from it, whatever their exact bounds and windows, and it is dropped before any of those pages changes. Counts, gaps and labels are
worked out for each query. Excerpts take up to about 48 MB. Beyond that, and for a query with `sensors` or `km`, the pages are read.

With 256 clients and `-alone`, an example answer costs the control process about 175 µs. By `perf`, the ledger and watermark take a sixth of that, probes and Go's scheduler an eighth each,
and writing the answer and `net/http` about a tenth each. With 32 clients it costs about 400 µs, and the difference is probes.

## History

Old windows are read from segments: see [history](../docs/storage.md#sealed-history), which also says how they are measured.

## Measured again, after 0.4.0

The README still gave 1.2 times PostgreSQL's rate, from 0.3.0. A review of 0.4.0 on a busy machine had found 0.5 to 0.9, and an answer a fifth dearer.
These runs were taken in turn on a quiet one, with `-rounds 1 -each 4s`. Three of each were begun, and one of each was cut off by a time limit of 500 s that was too tight.

| Storage | Queries, clients | `ae4e4300` | `807608bb` |
|---|---|---|---|
| Same cores | Example, 8 | 0.17, 0.14 | 0.17, 0.12 |
| | Example, 256 | 1.02, 0.82 | 0.94, 0.92 |
| Elsewhere | Example, 32 | 0.60, 0.47 | 0.56, 0.44 |
| | Example, 256 | 1.70, 1.48 | 1.47, 1.47 |
| | Varied, 32 | 0.42, 0.49 | 0.46, 0.44 |
| | Varied, 256 | 0.95, 1.21 | 1.08, 1.12 |

Two runs each cannot tell the commits apart. The manual now has the worse of the later commit's. The benchmark does not yet say whether the process that it asks is the leader.
