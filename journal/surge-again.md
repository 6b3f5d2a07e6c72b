# The surge again

## The questions, written before the runs

[The first run at full size](surge-at-full-size.md) led to five changes, which no run with separate machines has tried, and left the crowd as it was.

1. **Five shards on 25 machines.** Do flooded shards now hold while their links are out, and does the national stream keep its labels? Where does a staff query's time go in the crowd? One machine cannot say, since its load takes the cores that it measures.
2. **25 shards on 109 machines,** once the crowd, the gaps of an outage, the national streams and the probes have changed. How far is each figure of the surge from its target and its floor, and where does the time go now? If it holds, what gives way first under a larger flood and more queries?

## Five shards on 25 machines

`surge` with 1,000 subregions, 40% flooded and seed 30301 at `89591982`, on ten control machines, one for standbys, two gateways and six for storage, of 4 cores each, and six of 5 for the field and the loads. It cost 56 core-hours.

**The run is void from minute 14.** The crowd's load had grown to 16 GB of unread answers, and kept them after the crowd had left. When the links went out, its machine ran out of memory and froze for 80 s, with the sensors of the one wholly flooded shard. The crowd's load now ends when the crowd does.
The first run at full size had the same load on machines of the same size, and nobody looked at their memory.

What still counts:

| | Measured |
|---|---|
| The shard that was three quarters flooded, all through | Time to surface 1.6 to 2.0 s at p99 in the worst minute. The staff's p99 was 260 to 300 ms, and none failed |
| The crowd's minute | Staff 46 ms typical and 461 at p99. [The causes, and what was done](crowd.md) |
| A lost shard | Taken over in 22 s |
| A national overview, typical | 128 ms, over a floor of 10. The Go client had sent the center's requests to control processes, which passed them on |
| The frozen shard, as 80 s of readings and its lost links came back together | Its lock was held all the time, mostly to build gaps for streams, and a query took 5 s. The national stream had no label for 97 s |

No `complete` was wrong and no row false. The checker did report 8,230 breaches of one rule: that a poor control site makes no healthy part `unavailable` in more than a fiftieth of all seconds. The only slow control process was a standby that slept, so it cannot have been the cause.
The examples are dozens of nodes of one or two machines that were late together for a moment, as when a host pauses them. I left the rule as it is.

## A million sensors on 109 machines

`surge` with 5,000 subregions and seed 30304 at `73f3ff0d`, once, for its 27 minutes. The machines were as in the first run, but that the nine flooded zones' field had 8 cores each. Subregions 273 to 1939 flooded. It cost 304 core-hours, and every answer was checked in every zone.
The simulator was 33 ms behind at p99, which is within the bound. Its 100 processes were short of CPU for 175 s in all, for which `levee bench` would call the run void. Clocks were up to 228 ms apart, and the check allowed 230.

**The hosts were much busier than in the first run,** so the two are not in turn. They withheld 0.5 of a median machine's 4 cores, against 0.1. One storage machine lost 2.5 all through.

No `complete` was wrong and no row false, in 11.2 million answers and 548,000 stream labels. **But two guards were missed, and two rules about a poor site broke.**

- 2.7% of healthy parts were `unavailable`, where the bound is 0.1%. Nearly all were in the four shards that had nodes on that one machine, with 5 to 17%. Nine more shards had 0.1 to 0.6%, and twelve were within the bound.
  Late nodes are now probed less often, and this run cannot tell whether that helped or hurt.
- 22% of naturally lost readings were `undetermined`, where the bound is 10%. They were [traced later](lost-shard-guards.md).
- Both slowed control processes were at one site, so the checker blamed that site for each such part, 508,000 times, and for 69 `node-down` alarms. Nine in ten were in those same four shards, which had no slow control process. The rule does not know of hosts, and I left it.

### How long it took

Times are the typical request and the slowest 1%, in ms, over minutes 11 to 27. The floor is a health check of one control process and an echo of one storage machine. For the nation it is the slowest of 50 and of 27, a high estimate, since a gateway can ask a slowed process's twin.

| | Floor | Measured | The first run |
|---|--:|--:|--:|
| A dry district's query | 15; 630 | **39; 506** | 23; 279 |
| A flooded district's | 17; 630 | **40; 893** | 56; 6,100 |
| Staff during the crowd | | 75; 1,000 | 51; 1,400 |
| A national overview; `latest`, both short | 440; over 1% failed | **660; 688**, with a p99 of 5 to 7 s, and none failed | 705; 770, and 16 and 21% failed |
| A national alarm list, short | 340; the same | 84; 774 | 123; 860 |
| Ten minutes of everything alarming | | 2,600; 5,900, and none failed | 10 of 16 failed |

449 of the staff's 5.3 million queries failed. A flooded query now takes as long as a dry one, at 2.4 times its floor, and the tails are those of the machines. The floor's p99 is the sum of two, and so too high.

| Minute | What happens | Time to surface by the center's stream, worst district's p99, s | The first run | The staff's p99 |
|---|---|--:|--:|--:|
| 11 | The flood alone | 1.2 | 7.2 | 281 ms |
| 12, 13 | The crowd, and after | 3.1, 3.4 | 10, 14 | 1.0 s, 655 ms |
| 14 to 16 | Links are out | 3.2, 11, **14.5** | Never | 540 ms |
| 17 | They return | 8.8 | 84 | 639 ms |
| 19, 20 | The ebb | 2.3, 1.9 | 2.3, 1.5 | 470 ms |
| 21 | The water returns | 1.9 | 16 | 481 ms |
| 22 | A shard is lost | 1.7 | 6 | 453 ms |
| 23 to 26 | The flood alone | 1.4 to 1.7 | 1.2 to 1.6 | 460 ms |

Every one of 2.9 million alarming readings with a link came by the center's stream, the last after 123 s, and all but 35 of 170,000 without one. The 14 s were in every flooded district at once, so a stream had probably moved. One of the five had no label for 43 s.
The wholly flooded shard that was lost answered the staff for ten minutes after 31 s, and all its readings came by stream within 38 s. By the center's own requests the checker gives 84 s, which was [sampling](lost-shard-guards.md#the-centers-84-s).

### Half, 90% and the last

| Of 25 shards | Half | 90% | The last |
|---|--:|--:|--:|
| The staff's median wait, ms | 34 | 90 | 183 |
| Their p99, ms | 416 | 827 | 2,400 |
| Time to surface by the district's stream, p99, s | 0.87 | 2.7 | **Never** |
| A round of 27 echoes, typical, ms | 6.2 | 15 | 103 |

The two slowest by the median had most of the starved storage machine. The last by the other two rows was wholly flooded, had one replica slowed on purpose, and lost 0.8 core of the other to its host.

### What the machines did

Cores of the median machine in minute 11. The last three columns are Levee's own, later.

| Machine | Computing | In the kernel | Tunnels and loads | Disk | Withheld | Idle | Sends, MB/s | In the crowd | Links out | They return |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Control, flooded | 0.71 | 0.21 | 0.42 | 0.01 | 0.52 | 2.1 | 21 | 2.0 | 1.2 | 1.3 |
| Control, dry | 0.55 | 0.21 | 0.43 | 0.01 | 0.50 | 2.1 | 8 | 1.5 | 0.8 | 0.8 |
| Gateway | 0.59 | 0.17 | 0.42 | 0 | 0.36 | 2.1 | 18 | 0.9 | 1.2 | 1.2 |
| Storage, flooded | 0.53 | 0.48 | 0.69 | 0.11 | 0.39 | 1.6 | 4.1 | 1.3 | 0.9 | 1.2 |
| Storage, dry | 0.39 | 0.37 | 0.65 | 0.05 | 0.47 | 1.9 | 3.9 | 1.4 | 0.8 | 0.8 |

A flooded control process took 0.9 core where it had taken 1.3, and 1.2 with the links out where it had taken 2.5. Flooded storage took 1.0 for 1.4. So the machines now mostly wait, for storage machines that their hosts hold up: four storage threads stood in line for a core on average, and 14 to 18 in the crowd.

### What it found

Neither fix has run at this size.

| Found | How | Changed |
|---|---|---|
| **After one overload, a process refused new streams for good.** Rounds come in bursts of ten times their average, and the shedder's limit could rise only to twice that average. So some were always held back, which counts as a shortage. Seven of one shard's 17 recorded streams broke and never came back. One was the district's stream of everything alarming, which lacked 222,000 readings | The process showed `levee_shedding` at each of four looks, with a core idle, and had refused 2,660 streams by minute 11. Streams used to move to other shards then, which hid it. Keeping them at home made it a loss | The limit can rise to twice the largest recent burst. On one machine, with 62 distinct streams and 20 s of pauses, the old code still refused 40 s later, and the new took a stream within 10 s. Three earlier tries showed nothing, since all their streams shared one query |
| A stream kept every event that it had sent. That process held 750 MB of them, and a gateway 500 | Garbage collection was a quarter of its CPU. It came in when streams moved to their own package | A reader lets go of its first chunk |

### What stands in the way

| Miss | Measured | Next |
|---|---|---|
| Every p99, and the national median | One echo's p99 was 243 ms, and the slowest of 27 typically took 103. An answer needs [all three holders](slower-backup.md), and a national one needs every machine | Move a starved machine's nodes, or give a national answer a shorter deadline |
| A national overview's p99 | Its wait follows the flooded shard with one replica, whose lock was held over 80% of the time | Share the counting among gateways and thresholds |
| The crowd | Storage machines' queues grow fourfold, and the crowd gives way only for control's cores | Gather the crowd's probes too |
| 14 s while links were out | 17 breaks in five national streams. Gateways then held up to 5 GB | Run it again without the leak |
| The next limit, and five million sensors | Not tried | |

## On cellular links

`levee bench surge --subregions 80 --set shard_size=20 --set backhaul=cellular --set surge.height=8m --seed 30305` ran once at `b5941f17`, on six cores of one machine, and was valid. An earlier try was starved, and void. No promise broke in either.

| | Measured |
|---|---|
| The lost shard, of 20 subregions | Ten minutes answered after 19 s. The check counted no alarming reading in its first minute |
| Time to surface by stream | 1.1 s at p99, 2.9 s in the worst district and minute, and 3.3 s for the worst reading |
| The staff's wait, typical and p99 | 205; 393 ms, and 212; 408 in the crowd. None failed |
| Guards | One was missed: all 93 listings of a naturally lost reading were `undetermined`. The run at full size missed the same one, for [the same reason](lost-shard-guards.md) |
