# A flooded shard, measured again

This follows [the first table](time-in-a-flood.md), after [gaps came to cost once](gaps-once.md). The machine was shared, with a load average of 100 to 300, unless a row says otherwise.

## 37 minutes of a surge over the whole shard

```sh
levee bench surge --seed 30731 --require-guards --for 25m --set surge.flooded=1 --set surge.least_alarming=0.95 --set surge.ebbs=false
```

That is 40,000 sensors with 95% of pressures alarming, 11 slow nodes, the crowd, and 50 links out for three minutes. It ran once on 9 cores, at `c6d525d1` with two small changes that landed just after: to the sorting in `latest`, and to a stream's buffer. We gave the field two of those.

**The run is void.** The simulator was 60 ms behind at p99, but it was short of CPU for 43 s and held resends back. So its times do not count, and two cores were too few.
No promise broke in 181,163 answers, 93,674 labels and 7.8 billion rows, and the nine other guards held. The check took 12 minutes, on 1.3 cores.

| | Typical | Slowest 1% | Target for that | Floor |
|---|--:|--:|--:|--:|
| A district's query | 11 ms | **283 ms** | 250 ms | 3; 14 ms: a health check, and 2 ms to send |
| The same, with the links out | 6 to 7 ms | 98 to 193 ms | | |
| The same, in the minute of their return | 18 ms | **1.8 s** | | |
| Time to surface by stream | 0.68 s | 1.4 s | | 0.9 s |
| The same, in the worst district and minute | | **91 s** | 2 s | |

Half of the districts had a p99 of 279 ms, nine in ten had 315, and the last 330. Control computed for 1.56 cores, was in the kernel for 0.37, and waited for a core for 1.70.
The outage itself no longer shows in the wait. The 91 s were in one of five districts whose links had just returned, and the other four had under 5 s. We did not trace it. The held resends may be the cause, and so may the radio's backlog.
The 105 streams broke 187 times, and went without a label 51 times, for up to 11 s. We did not separate the crowd's share of that from the return's.

## Overloads

Forty subregions at 50%, with each replica held to a share of a core, at `15cb2ee8` for the pauses and `c6d525d1` for the rest. A client asks each second about the last 6 s. It is well if nine parts in ten are available, and alarming rows are prompt.

| Fault | Share of a core | Well after |
|---|--:|---|
| Control is paused for 15 s | 0.088; 0.073 | 15 s in both |
| A crowd; syncs of 1 s | 0.088 | At once |
| A site restarts | 0.088 | 5 s in two runs. In one of them parts were `unavailable` again for 15 s, half a minute later |
| All links are cut for 60 s | 0.088 | **55; 40 s** in two runs. `89591982` took 101 s beside the second |
| All storage is paused for 30 s | 0.088 | **44 s** |

The aim is 30 s. The runs of all but the first row are void, since the field had one core and was up to 0.2 s behind at p99, and 1.8 s with `89591982`.
We noted the reasons only in the last run. There, 32 of 34 bad looks after the cut said that the window had no slot before the watermark. So the nodes were back within seconds, and sensors that were still resending held the watermark at the whole lag.
A window of 6 s cannot tell that from an overload. [The earlier runs](short-of-cpu.md) asked about 25 s, and are not comparable.

## Answers, streams and summaries

These are from a 32-core EPYC with nothing else on it, whose host at times withheld CPU. Every answer was checked. Each is the median and range of three runs.

| Figure | Target | Measured | What stands in the way |
|---|--:|--:|---|
| `latest` by place a second, on 4 cores | 1,000 | 1,074 (971-1,166) | |
| Series of an hour by the minute | 200 | **147** (136-148) | Each is 4 MB, made and spelt anew: see [the profile](running-summaries.md#what-stands-in-the-way) |
| Arrow answers a second, over PostgreSQL's | 3 | 4.0 (3.7-5.6) | |
| JSON answers, over PostgreSQL's | 3 | **2.2**, in one run | 2.8 MB to send, where PostgreSQL sends 0.7 |
| DuckDB's CPU for Parquet, over Levee's for Arrow | 3 | **0.74** (0.61-0.80) | DuckDB writes to `/dev/null` in 1.4 ms. A third of that is less than the kernel takes to send the Arrow |
| Cores for a lone stream of everything alarming | 0.01 | 0.005 in the ledger and the feed | Its 400 probes a second come on top, so the process's **0.02 to 0.08** of [before](stream-cursors.md) is not shown to have fallen |

`bench/routes/summaries.sh` gives the first two, in a flooded shard with an hour's past. `89591982` had 840 (619-1,086) and 130 (102-147), so neither is shown to have changed.
The last row is `BenchmarkALoneStream` on the shared machine. A third of it is interning 200 new sheets for each label. The skewed workload against PostgreSQL ran out of time.

**Whether small answers are slower is not settled.** In `BenchmarkAnswer` the example took 15.9 µs before and 15.0 after, as medians of five runs that varied by a half.
On real processes an answer took 185, 127 and 177 µs at `89591982`, and 158, 227 and 208 at `73f3ff0d`, in turn. The host withheld 40, 0 and 45 s from the first three, and 1, 129 and 37 from the others.
In the two dearest, one replica led all 64 nodes, where otherwise it led half. Those two commits differ by much besides the gaps. A run of just this workload timed out, and should be repeated.

It was repeated with `bench/postgres -subregions 32 -workloads example:256 -roofline=false -rounds 2 -each 2s -seed 71650`, four times in turn with 0.6.0, at `165df7f4`. **The new code was slower in all four pairs.**
In the two runs of each from which the host withheld under a second, it gave 24,200 to 27,700 answers a second against 26,600 to 30,000, for 139 to 158 µs each against 123 to 139. Its p99 was 23 to 26 ms against 16 to 17. [The causes](small-answers-again.md) were traced later.
