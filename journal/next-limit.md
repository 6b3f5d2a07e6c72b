# The next limit

## The question, written before the run

A surge floods a third of the levee, slows 5% of its processes and asks a flooded shard 50 queries a second. With the whole levee flooded, what gives way first as the queries and the slow processes are raised? Do the answers stay right, and is it well again within 30 s of each step?

One machine cannot say: 1,000 flooded subregions take most of its cores, and a larger load would take those that it measures. A shard's limits do not depend on the width, so five shards on separate machines are the smallest cluster that answers it.

## The run

The scenario `flood` with 1,000 subregions, four boils a shard and seed 40402, once, at `298ba622`. It had ten control machines, two gateways and six for storage, of 4 cores each, five of 6 for the field and the staff, and five of 8 for the added queries. It cost 74 core-hours. Every answer was checked.
The staff's and the center's usual loads ran all through. Each step lasted 45 or 60 s, and a rest of the same length followed it. A slowed process had a tenth to a half of a core, or syncs of 0.2 to 1 s.

One storage machine lost 2.1 of its 4 cores to its host from minute 11, and needed 1.9. So 2 to 3% of healthy parts in three shards were `unavailable` whatever the step, and the p99 began at 0.6 s.

| Minute | Step | The usual load's wait: median; p99 | The added queries that failed, by shard | Time to surface by the national stream, worst district's p99 |
|---|---|--:|---|--:|
| 11 | The whole levee is flooded | 55; 590 ms | | 2.0 s |
| 12 | Twice the queries | 62; 557 ms | None | 2.2 s |
| 13 | Four times | 80; 569 ms | None | 1.8 s |
| 15 | Eight times | 79; 639 ms | None in three; 25 and 35% | 1.8 s |
| 16 | Sixteen times | 109 ms; 1.0 s | 15 to 69% | 1.6 s |
| 17 | Rest | 78; 500 ms | | 1.3 s |
| 18 | A fifth of all processes are slow | 64; 371 ms | | 1.5 s |
| 20 | Half are | 85; 586 ms | | 1.4 s |
| 22 | All are | 410 ms; **never** | | **57 s** |
| 23, 24 | Rest | 70 ms; **never**, then 5.8 s | | **Never** |

## What gives way

**Queries: between 400 and 650 a second in a flooded shard.** The best shard answered 680 a second with the usual load, which is 11 million rows. Each replica then sent 260 to 330 MB/s, and its machine had half a core idle.
The added client was refused, and one query of the usual load failed. In that minute a district's own stream rose to 7.8 s, and in the next all was as before.

**Slow processes: not their share, but both replicas of one shard.** Half of all processes slow changed nothing that the hosts did not. In the last step, one shard's replicas drew 0.10 and 0.18 core, of the 1.1 that each used with this load. Its receipts stopped, its sensors took that for an outage, and their field needed six times its CPU.
**That shard was not well when the run ended, two minutes after the repair.** Both replicas held their lock 90% of the time, over half of it for the backlog. The field was short of CPU for 155 s, so the run is void from there, and does not show how long real sensors would take. 185 alarming readings had not surfaced by the end.
A shard whose replicas drew 0.36 and 0.48 core fell 48 s behind, and recovered.

**One promise broke, in that shard alone.** `unavailable` parts lacked rows that an earlier answer had shown, 506,000 times in the staff's and the center's records, and ten times a shown band. The examples fit the known issue of a replica that is far behind its twin. No `complete` was wrong and no row false, in 636,000 answers.

## 1,000 flooded subregions on one machine

`levee bench flood --subregions 1000` at `298ba622` needs 17 to 18 cores: 7.5 for control, 3.8 for storage, 1 for gateways, 2.9 for the field and 2.6 for the load.

| Try | What happened |
|---|---|
| Seed 40401, on 30 cores, with stores on disk | Builds and simulations that were meant to be idle took a third of the cores at minute 5. It collapsed, and stayed down on 28 cores for the four minutes that I watched |
| Seed 40403, the same with priority | It collapsed at minute 7. The one virtual disk, which the builds shared, had stalled: 988 storage threads were waiting for it |
| Seed 40404, **held to 22 cores,** with stores in memory | It held for all its 37 minutes |

The third try had 1.2 to 1.3 times the cores that it used, and the other ten ran builds. No promise broke in 586,000 answers of 31 billion rows, and every guard held. Time to surface was 1.1 s at p99, 1.7 s in the worst district and minute, and 4.4 s at worst.
A query waited 13 ms, and 142 at p99. A short national overview took 99 and 291 ms, and a rule that was met alarmed within 1 s. The simulator was 14 ms behind at p99 when I last asked it, in minute 31, and every later half minute left cores idle.

`levee bench` would have taken about two hours to check that, since it held each national overview against the truth on one core. So I stopped it, shared that work among cores, and ran `levee check --require-guards` on the same record. That took 33 minutes, on 3 cores of a full machine.

In the first two tries, the loop was the same as on the cluster. Once receipts stop everywhere, all sensors run trains and resend, which is three times the frames. On one machine the simulated field then takes 9 cores and control 11 to 20, so receipts stay late.
On a levee the sensors bring their own CPUs, and in virtual time the radio leaves that state within a minute. **So one machine survives a stall of all its stores only with about three times the cores that the flood needs.**
