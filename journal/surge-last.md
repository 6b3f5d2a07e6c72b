# The surge on the last code

## The question

[The second run at full size](surge-again.md) found two bugs and missed two guards, and its entry asks for another. Its fixes, and those for [national streams](national-streams.md), [the crowd](crowd.md) and [a standby's gaps](lost-shard-guards.md), had never met two million rows. Do they hold there, and where does the time go now?

## The run

`surge` with 5,000 subregions and seed 40405 at `eb291dae`, once, for its 27 minutes. Subregions 923 to 2589 flooded. It cost 318 core-hours, and every answer was checked in every zone.
The 109 machines were as before, **but that storage and standby machines had 6 cores, and not 4.** A flooded storage machine needs 1.9 with its tunnel, and hosts withhold up to half. So some of the gain is from those cores, and the runs are not in turn.

Hosts withheld an eighth of a median machine's CPU. For a minute at a time, they took up to 51% of a storage machine and 65% of a field machine.
The simulator was 60 ms behind at p99, which is within the bound, though it had been 121 at minute 17. Its 100 processes were short of CPU for 166 s in all, for which `levee bench` would call the run void. Clocks were up to 233 ms apart, and the check allowed 240.

**No promise broke,** in 11.4 million answers and 565,000 stream labels. Every alarming reading came by its district's stream and by the center's. A check by zones does not hold danger alarms against the truth, so this run does not time them.
**One guard was missed:** 0.15% of healthy parts were `unavailable`, and 0.16% for the center, where the bound is 0.1%. Fifteen shards were within it, and the worst had 0.47%. The usual reason was a storage node that did not answer in time.
Natural loss was `undetermined` in 2.3%, where it had been 22%.

### How long it took

Times are the typical request and the slowest 1%, in ms, over minutes 11 to 27. The floor is a health check of one control process and an echo of one storage machine. For the nation it is the slowest of 50 and of 27. That is a high estimate, since a gateway can ask a slowed process's twin, and each p99 is a sum of two.

| | Floor | Measured | The second run | Target |
|---|--:|--:|--:|--:|
| A dry district's query | 16; 189 | 23; **264** | 39; 506 | p99 100 |
| A flooded district's | 16; 189 | 35; **782** | 40; 893 | p99 250 |
| Staff during the crowd | | 38; **815** | 75; 1,000 | p99 250 |
| A national overview; `latest`, both short | 152; 1,070 | **326; 3,000** and **358; 3,200** | 660; 5,300 and 688; 6,600 | 100; 1,000 |
| A national alarm list, short | 126; 640 | 77; 406 | 84; 774 | 100; 1,000 |
| Ten minutes of everything alarming | | 2,400; 6,100 | 2,600; 5,900 | |

One of the staff's 5.3 million queries failed, in the crowd, and four of the center's 112,000 requests. A fifth of the crowd's were refused or never sent.
So the typical query takes 1.4 to 2.2 times its floor, and a typical overview 2.1 times.

| Minute | What happens | Time to surface by the center's stream, worst district's p99, s | The second run | The staff's p99, ms |
|---|---|--:|--:|--:|
| 11 | The flood alone | 1.3 | 1.2 | 217 |
| 12, 13 | The crowd, and after | 3.0, 3.4 | 3.1, 3.4 | 815, 272 |
| 14 to 16 | Links are out | 2.0, **16**, 13 | 3.2, 11, 14.5 | 157 to 344 |
| 17 | They return | 3.0 | 8.8 | 426 |
| 18 to 20 | The ebb | 1.6 to 2.2 | 1.9 to 2.3 | 166 to 387 |
| 21 | The water returns | 1.1 | 1.9 | 336 |
| 22 | A shard is lost | 1.1 | 1.7 | 279 |
| 23 to 26 | The flood alone | 1.1 to 1.2 | 1.4 to 1.7 | 162 to 238 |

- The 16 s were in one district, and the same in its own stream and the center's. Its field machine lost a third of its CPU then. All other districts stayed under 5 s in every minute, and 16 of the 20 under 2.2 s.
- The five national streams broke 3 times, where it had been 17. Their labels were 1.1 s apart at p99, and once 18 s. Gateways held up to 0.7 GB, where it had been 5.
- **The lost shard,** all flooded, vouched for ten minutes after 26 to 29 s for its staff, and after 27 s for the center. All 29,886 alarming readings of that minute came by stream within 28 s. Its standby woke after 9 s, had caught up 16 s later, and read the rest of history in under two minutes.
- **The console** passed every walk in a real browser, by keyboard and on a phone's screen: once in the flood alone, and once with the links out. The map took 0.3 to 1.2 s, and a boil's readings 0.1 to 0.7 s more. The nation's frames took 17 ms at p99, and 83 with the links out.

### Half, 90% and the last

| Of 25 shards | Half | 90% | The last |
|---|--:|--:|--:|
| The staff's median wait, ms | 28 | 48 | 61 |
| Their p99, ms | 299 | 815 | 2,600 |
| Time to surface by the district's stream, p99, s | 0.82 | 2.9 | 18 |
| A round of 27 echoes, typical, ms | 6.8 | 12 | 26 |

The last shard's delay was in the crowd's minute, when its own stream reached 24 s at p99 and the center's had the same readings in 3. Its replicas were not behind, and each had a core idle. The machine that played its staff and its crowd had lost 3.4 of 8 cores, and had 0.7 idle. So the client is the likely cause, but the replicas also refused some labels then.
The next two by p99 were flooded. Both control machines of one lost half of their CPU in minute 11.

### What the machines did

Cores of the median machine in minute 11. The last three columns are Levee's own, later.

| Machine | Computing | In the kernel | Tunnels and loads | Disk | Withheld | Idle | Sends, MB/s | In the crowd | Links out | They return |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Control, flooded | 0.68 | 0.21 | 0.42 | 0.01 | 0.56 | 2.0 | 24 | 1.9 | 1.1 | 1.3 |
| Control, dry | 0.53 | 0.18 | 0.40 | 0.01 | 0.35 | 2.4 | 8 | 1.3 | 0.7 | 0.7 |
| Gateway | 0.72 | 0.19 | 0.25 | 0 | 0.38 | 1.4 | 22 | 0.9 | 1.1 | 1.0 |
| Storage, flooded | 0.56 | 0.55 | 0.69 | 0.15 | 0.98 | 3.0 | 4.3 | 1.3 | 1.0 | 1.2 |
| Storage, dry | 0.45 | 0.42 | 0.69 | 0.06 | 0.61 | 3.4 | 3.8 | 1.0 | 0.9 | 0.9 |

Half of every machine is idle, and queries wait for whichever machine its host is holding up. In the crowd, 2 to 3 threads of a median storage machine stood in line for a core, where it had been 14 to 18.

## Four small shards on one machine

`levee bench surge --set shard_size=50 --for 8m --seed 40406 --require-guards` ran once at `9e69fbe6`, which has the last change of the product. It had 7 cores and stores in memory, and other tests ran beside it. It was valid, no promise broke in 313,000 answers, and every guard held.

| | Measured |
|---|---|
| Time to surface by stream: p99; the worst district and minute; the worst reading | 1.1; **2.7**; 4.2 s |
| A district's query, p99: dry; flooded; in the crowd | **163**; 224; **512** ms. The crowd's load shared the cores |
| A short national overview: typical; p99 | 67; 354 ms |
| The lost shard: ten minutes vouched for; its last reading by stream | 16; 16 s |
| From a rule being met to its alarm, the worst of 31; to a call for action, the worst of 11 | **27**; 2.8 s. The typical alarm came at once. The slowest is not traced, and may have been behind a lost link |
| Challenges to one node, in the worst 10 s | **6.4** a second. That node's link was cut for a while. Not traced |

## What stands in the way

| Miss | Measured | Next |
|---|---|---|
| Every p99, and `unavailable` parts | An echo and a health check take 189 ms at p99, which is above a dry query's target. An answer needs [all three holders](slower-backup.md) | Hosts that are not shared, or an answer that needs only two |
| A national overview | It needs every storage machine, and the slowest of them takes 434 ms at p99. Its own p99 is three times the floor's, which is not traced | A shorter deadline, at the price of `unavailable` parts |
| The worst reading, 170 s | After the links returned, about 200 of 330,000 alarming readings had neither a witness nor a receipt for 30 s. Most lay in a dozen subregions. Relays had reached their transmit budget in the outage, and dropped 16,000 frames for that, which is the likely cause | Keep some of the budget back from trains |
| A gap of 18 s between labels | A stream that moves needs a first answer of two million rows | [Let fresh readings pass it](national-streams.md) |
| Five million sensors | Not tried | |
