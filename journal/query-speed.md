# Making verified queries fast

The aim was four times PostgreSQL on the same 4 cores, with promise 4 intact. Figures are `example` answers a second from
`bench/postgres`, on cores 0-3 of a 32-core virtual machine, three runs each. PostgreSQL gave 2,545 to 2,911 there.

| Design | Commit | 64 clients | 256 | 384 to 400 |
|---|---|---|---|---|
| Each primary signs for each query's rows | `baseline` | 184 to 218 with 16 clients | | |
| Rows from the ledger; probes at a fixed pace, oldest wish first | b17079e | 2,525 to 3,390, with false `unavailable` in two runs | | |
| Skims; probes in whole-network volleys, sent off the lock | 79e76ff | 3,629 to 4,118 | 7,294 to 10,303 (six runs) | |
| Probes swept along the levee; short probe frames | 724f4ee | 5,235 to 6,545 | 11,198 to 11,981 | 14,615 to 16,239 |

Each of the last two rows holds more than one change, and they were not measured apart.

## Rows from the primary

It costs 17 to 27 ms of CPU a query: 16 statements to read, sign, verify and compare. At 300 a second on 4 cores it fell over. Over a
40 ms backhaul it also takes two round trips, 95 ms against 44, since the position to ask for comes from the fresh reply. It remains
for data older than 65 minutes, where it is what catches tampering.

## Skims

The ledger's own time went on fetching 32,000 rows from memory to return 320. A page's 14 highest rows now sit in an array beside its
neighbours'. In `BenchmarkAnswer` the example query went from 96 to 35 µs (best of 15, on a machine too busy for finer figures).
A bitmap for each band, and a second copy sorted by value, were considered and not built: both add more memory than a skim does.

## Probes

I guessed that a probe cost 80 µs. From the CPU of each process it is nearer 200, half in the storage node, whose caches are cold each
time it wakes. So the question is how many queries share one.

The fixed pace made every query wait almost a whole 20 ms cycle, so 64 clients could never pass 3,200 a second. Whole-network volleys
that follow as soon as the last is answered helped less than I expected: each volley is 40 ms of CPU, and a query still waits for all of
it. Sweeping in order of subregion fixed that. A query's nodes are neighbours, so it waits half a sweep on average, and the same probes
serve more queries. `perf` also showed CBOR's reflection at a sixth of a storage node's time, so the two hot messages got a fixed layout.

## What is left

With 8 clients Levee gives half of PostgreSQL's rate: there is little to share, and each query pays for up to 18 probes. That is the
price of no grace period. On 4 cores the p99 at 300 a second is 6 to 13 ms, not 5; with 14 it was 3.7 ms in the one undisturbed run.

## History

`levee bench history --days 30 --set encoding=bitmap`, at 139d60a, on a machine with a load of about 100 on 32 cores: 34.6 million
readings, 72 B each in a storage copy and 80 B in a control replica. A cold hour of 11,455 rows took 38 ms at the median and 116 ms at
p99. The control process restarted in 2.4 s and held 55 MB; from an empty disk it needed 637 s. A first trial showed a restart of 7 s
for half a day, because it was killed before its first checkpoint and read everything again; the benchmark now waits for one.

## Against PostgreSQL's best index

The first comparison used its slowest index. With all three, a pool of 32 and no activity tracking, the index by value won every line.
The aim became twice that. It was missed: 0.78 with 256 clients, 0.27 with 32, 0.15 with 8. Floods in Arrow reached 2.2 with 256.

**A row is encoded once.** Three designs were weighed, and only the last was built:

- Text kept in the ledger's pages must be withdrawn whenever a page changes, and ties the ledger to one format.
- A table keyed by the row takes a cache miss for each, and a flood's 120,000 rows would collide in it.
- A table keyed by a *run* of rows, one subregion's in a fixed 131 s, and used only if the rows are equal. It cannot be stale.

A row took 19.6 ns with the digit tables. It now takes 6 ns in a flood and 18 in the example, heading included, but 127 ns when nothing is shared,
since `strconv` does the work. That let the digit tables and the second JSON library go. It did not raise the throughput, as I had expected it
to: encoding had been a small part all along. In a profile at 256 clients, the control process spent 19% in the ledger, 17% writing to sockets,
12% on JSON and 19% on probes and replies. Floods in JSON fell from 1,088 to 811 a second. The benchmark's own decoding is now slower too, but it
was the same for both, and the servers' CPU a query rose from 3.1 to 4.3 ms. The cause was [found later](cheap-answers.md#why-floods-in-json-had-slowed).

**Pacing.** Go's timers do not ring in under a millisecond in an idle process, so the pause of 0.3 ms between volleys was three times that. Over three
interleaved rounds on a crowded machine, 8 clients got 1,088, 1,206 and 917 a second with the pause, and 1,475, 1,292 and 965 without it. Volleys of 12 did
better than 24 in two rounds of three at 32 clients, and 48 or 200 did worse in one run, so they are now 16. A fourth core for answers gained nothing.
In the final runs against `7cfea8b` no gain showed beyond the noise.

What limits it is promise 4 with 200 processes on the same 4 cores. By the CPU of each process, 8 clients cost 2 ms a query, nearly all of it probes and
ingest, where PostgreSQL needs 0.14 to 0.4 ms. Even with free answers, a sweep of 200 nodes is some 16 ms of CPU.

## Ingest

`perf` showed 30% of a storage node's CPU in Go's monitor thread, which polls every 20 µs after each wake-up. Timer slack, on four groups of 50 nodes at once:

| Slack | 50 µs | 300 µs | 1 ms | 5 ms |
|---|---|---|---|---|
| CPU, ms a second | 4.9 | 4.0 | 3.5 | 3.3 |

That thread also frees the processor during a sync, so slack can delay a probe. I chose 500 µs. With a heap that grows by half, not double, the storage
nodes went from 0.98 cores and 2.03 GB to 0.75 and 1.80.

An idle store's 1.2 ms a second was the ticker of Pebble's compaction scheduler. One of our own, which runs one compaction at a time, left 0.07 ms.
Numbering the writes takes a write from 2.3 to 4.6 µs here, but a node makes only a few a second, so it stays.

## Proofs

Verifying read the JSON twice, compared lists through their JSON, and checked 40,000 signatures on one core. A file that is byte for byte what its signed
statement gives is now not parsed at all, and the signatures use every core: 5.2 s became 2.1 s on 4 cores. The unparsed path was later
removed, as [a second way to accept a proof](mutation.md#why-the-harmless-ones-are).

## The figures at `e914eaf`

They stood in the manual until [answers became cheaper](cheap-answers.md). PostgreSQL's clients then decoded its rows within their wait.
The figures are the median and range of three runs of `e914eaf` and `7cfea8b` in turn, with `-rounds 1` and `-each` of 1.5 to 6 s, on a
virtual machine with 32 AMD EPYC cores whose host was busy. Its speed varied by up to a factor of 2, so compare only within a line.

### Against PostgreSQL 18

Answers a second, from clients that send as fast as they are answered. None failed. The index by value was the best in every line.

| Workload | Clients | `7cfea8b` | Levee | PostgreSQL | Ratio |
|---|---|---|---|---|---|
| `example`: above 80 kPa, 16 subregions, 10 minutes; 319 rows of JSON | 8 | 1,424 (1,120 to 1,434) | 1,419 (1,407 to 1,589) | 9,633 | 0.15 (0.14 to 0.17) |
| | 32 | 3,596 (2,694 to 3,653) | 3,555 (3,390 to 3,602) | 12,849 | 0.27 (0.26 to 0.31) |
| | 256 | 10,407 (9,283 to 10,542) | 9,667 (9,125 to 10,211) | 12,444 | 0.78 (0.78 to 0.80) |
| `varied`: above 72 to 95 kPa, 1 to 32 subregions, 1 to 10 minutes; 185 rows | 8 | 1,475 (1,070 to 1,627) | 1,611 (1,445 to 1,689) | 10,918 | 0.14 (0.13 to 0.15) |
| | 32 | 3,463 (2,728 to 3,730) | 3,673 (3,034 to 4,317) | 13,159 | 0.27 (0.23 to 0.31) |
| | 256 | 11,638 (8,847 to 11,837) | 9,246 (8,294 to 11,229) | 13,272 | 0.72 (0.70 to 0.72) |
| `flood`: 30% of the rows; 9,530 rows of Arrow | 8 | | 989 (570 to 1,247) | 920 | 1.17 (0.62 to 1.27) |
| | 32 | | 1,838 (1,592 to 1,896) | 956 | 1.76 (1.67 to 2.10) |
| | 256 | | 2,094 (1,998 to 2,541) | 933 | 2.24 (2.19 to 2.53) |
| `flood-json` | 32 | 1,088 (755 to 1,162) | 811 (732 to 934) | | |

`steady` is `example` at 300 a second, timed from when each was due. Its p99 was 12.7 ms (12.0 to 13.5), against 11.6 ms for `7cfea8b` and
1.8 ms for PostgreSQL. All the network's processes then used 2.3 cores (2.1 to 2.5) and 3.45 GB, against 2.3 cores and 2.75 GB.

### The duty engineer in a crowd

The operator's token sends `steady` to one control process, while others use the viewer's token and ignore `Retry-After`.

| Workload | The others | Failed, of about 1,150 | p99 | The process's memory | `7cfea8b` |
|---|---|---|---|---|---|
| `crowd` | 2,000 clients ask for `example` in step, 15 times a second | 0 | 103 ms (99 to 117) | 414 to 521 MB | Over 90% failed |
| `besieged` | 2,000 ask for floods without a pause, 6 for three hours of everything, and 100 read nothing | 0 | 131 ms (69 to 188) | 535 MB | Over 85% failed; 1.25 GB |
| `downloads` | 40 ask for proofs and read nothing, and one reads a proof each second | 0 | 44 ms (37 to 139) | 535 MB | 7 to 9% failed; 1.27 GB; the reader got no proof |

Nobody was told that a subregion was `unavailable`, or blamed with a 429. Half the crowd's refusals came within 15 to 30 ms. Those of the
clients that never pause took 89 to 164 ms, since they are [paced](../docs/api.md#overload). The reader of proofs got 0.5 to 0.7 a second, and was still refused now and then.

### Large answers

| | `7cfea8b` | Levee |
|---|---|---|
| `levee query pressure --last 15m --json`, 600,000 rows | 0.74 s (0.67 to 1.14) | 0.56 s (0.53 to 0.68) |
| The same with `--csv` | 1.17 s (1.06 to 1.42) | 0.54 s (0.47 to 0.57) |
| `levee verify` of 56 subregions for 10 minutes, on 4 cores | 5.2 s (4.8 to 5.5) | 2.1 s (2.0 to 2.7) |

### Rows from the primary, or from the control center

The baseline, commit `2130b6e`, has each primary sign for a query's rows. Today the control center serves the last 65 minutes from its ledger, and
asks the nodes only for a fresh reply. With an earlier form of this benchmark, on 4 cores:

| `example` | From the primary | From the control center |
|---|---|---|
| A second, full network, three runs | 184 to 218 (16 clients, p99 124 to 166 ms) | 11,228 to 12,259 (320 clients, p99 50 to 64 ms) |
| At 300 a second | Overloaded: nine in ten `unavailable` | p99 8 to 13 ms |
| 40 ms, 10 Mbit/s backhaul: one client, 32 subregions, one run | p50 95 ms | p50 44 ms |
| The same at 300 a second | Not run | p99 63 ms |
| That backhaul, full network, 1,024 clients, three runs | Not finished | 4,871 to 7,002 a second, p99 251 to 354 ms |

The backhaul is `-set 'backhaul={round_trip: 40ms, mbits: 10}'`. To measure it, start a `calm` cluster with its binary and name it with `-dir`.
