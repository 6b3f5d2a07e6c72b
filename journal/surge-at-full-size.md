# The surge on many machines

## The questions, written before the runs

One machine holds a flood, and cannot show what separate machines add: hosts that withhold CPU in bursts, a slow machine that has 200 nodes of one shard, real sockets between sites, and clocks that differ.

1. **Four shards on about 20 machines.** Does a flooded shard hold on small, shared virtual machines, where 0.6.0 collapsed? How many cores do the field and the load need, so that the full run is not void?
2. **25 shards on about 100 machines.** How far are the districts' and the national center's requests from the floor of those machines, where does the time go, and what gives way first?

## One machine first

`levee bench surge --subregions 300 --set shard_size=100 --set shard_lost=false --seed 20201` at `cc330af6` ran its 27 minutes on 8 cores of a busy machine. It held every guard, with 5.8 cores.
Outside the crowd the staff's p99 was 77 to 190 ms in each minute, and 485 ms when the links returned. In the crowd's minute half of their queries failed, and one viewer's label was 7 s old, which the checker counts as a broken promise.
The load's own process was 9 s behind then, since the crowd and the staff shared it. So that minute measured the load. The crowd is now a process of its own, and the stale label has not come again.

## Four shards on 19 machines

This was before gateways, standbys and cells: `78312b10`, with the crowd apart, seed 20202, and no shard lost. Minutes 11 to 19 were measured. Control and storage machines had 3 cores, and the field 6. It cost 32 core-hours.

**The flooded shards held, and no promise broke** in 1.1 million answers and 89,000 stream labels. 99.89% of readings were delivered by the watermark, where 0.6.0 had 67 to 75%.
One guard was missed: 0.14% of healthy parts were `unavailable`. But three things overloaded control:

| Minute | What happens | Time to surface, worst district's p99 | The staff's wait: median; p99 |
|---|---|--:|--:|
| 11 | The flood alone | 1.3 s | 93; 541 ms |
| 12 | The crowd | 33 s | 762 ms; failed |
| 15 and 16 | A quarter of the flooded links are out | 91; 73 s | 200 ms; 5.1 s or failed |
| 18 | The ebb | 1.4 s | 61; 389 ms |

The floor was 9 ms for a health check, and 13 ms for the slowest echo of six storage machines, with 123 and 131 ms at p99. Hosts withheld 0.26 of a control machine's cores, and up to 1.7 of a storage machine's.
The tunnels took another half a core on each. Work that takes 0.7 ms on the one machine took 1.2 ms there.

| Overload | What the profiles show | Done about it |
|---|---|---|
| The national center | A fifth of each control process, with every list in full and each polling the node under its lock | Gateways and short forms. Lists that wait together share one look |
| The crowd | A process had 5,500 connections and refused 1,600 requests a second. Garbage collection took a fifth of it, and handshakes 7%. 130 goroutines waited for the lock, and the ledger was 1.5 s behind | Only the shared looks |
| Lost links | 0.8 core more at each flooded process, and 0.5 at dry ones. Every round of a stream, and every overview, builds each gap anew | [Counts and sheets](gaps-in-an-outage.md) |
| One replica on a fraction of its CPU | Its shard's median wait was 220 ms, and the next shard's 50. It passed its health checks, so clients kept sending it half of their queries | Such a process now says that it is starved, and hands the lead to its twin |

I first had the client keep each server's pace, and ask a twin that was twice as quick (the commit "Send queries to a replica's twin while that is much quicker"). It worked in a model, but moved no lead, and helped no client that had not tried the twin. So it went.
Its first version also tried a twin whose pace it did not know, and counted a hedge that it gave up as a quick reply. Both made it ask more when all servers were slow, and two tests caught that.
I wrote a second signal for the shedder, from how far the ledger is behind, and dropped it unmeasured: it would also refuse viewers after a repair, which they do not cause.

## A million sensors on 109 machines

`surge` with 5,000 subregions and seed 20204 at `57b27a2a`, once, for its 27 minutes. That build had gateways, standbys, cells and districts. It cost 311 core-hours, of which about 70 went on gathering and checking.

There were 50 control machines, 2 for standbys, 4 gateways and 27 for storage, with 4 cores each. 25 of 5 cores ran the field, the staff and the crowd, and one of 8 the national center. Subregions 65 to 1732 flooded, which touches nine shards.
Traffic went through tunnels that used the machines' own cores. The simulator's lag was not read, so the run is not shown to be free of that. Its machines had 0.6 core idle or more at the median, even in the crowd.

**The network held, and every guard with it.** No `complete` was wrong and no row false, in 10.8 million answers and 535,000 stream labels of the districts. The center's replies were checked in 23 of the 25 zones, with nothing broken.
**But it was overloaded for about six minutes,** while a quarter of the flooded links were out and as they returned.

### How long it took

Times are the typical request and the slowest 1%, in ms, over minutes 11 to 27. The floor was taken beside the load, until minute 21. For a district it is a health check of one control process and an echo of one storage machine.
For the nation it is the slowest of 50 health checks and of 27 echoes. That is a high estimate, since some control processes were slowed on purpose and a gateway can ask their twins.

| | Floor | Measured | 0.6.0 |
|---|--:|--:|--:|
| A dry district's query | 13; 115 | **23; 279** | 42; 342, with no flood anywhere |
| A flooded district's | 15; 115, with 2 ms to send it | **56; 6,100** | Refused |
| Staff during the crowd | | 51; 1,400, and 38 of 330,000 failed | |
| A national overview; `latest`, both short | 85; 570 | **705; 770**, and 16 and 21% failed | Refused; 10 s |
| A national alarm list, short | 67; 230 | 123; 860 | 3,600 |
| Ten minutes of everything alarming | | 10 of 16 failed | Refused |

So a dry query is within twice its floor, and a flooded one at four times, with a tail that is not near. The national overview is at eight times. In the sixth minute it took about 240 ms.

| Minute | What happens | Time to surface, worst district's p99, s: its own stream; the center's | The staff's wait, p99 |
|---|---|--:|--:|
| 11 | The flood alone | 5.2; 7.2 | 762 ms |
| 12, 13 | The crowd, and after | 5.5, 8.9; 10, 14 | 1.4 s, 420 ms |
| 14 to 16 | 417 links are out | 13, 17, **50**; **never** | 0.5 to 1.2 s |
| 17 | They return | 36; 84 | 7.6 s |
| 19, 20 | The ebb | 2.5, 1.5; 2.3, 1.5 | 120, 150 ms |
| 21 | The water returns | 24; 16 | 1.0 s |
| 22 | A shard is lost | 15; 6 | 352 ms |
| 23 to 26 | The flood alone, young again | 1.5 to 1.9; 1.2 to 1.6 | 170 to 270 ms |

**The center's stream had no label for 235 s,** and 228,000 alarming readings, a tenth of all, never came by it. Its client said that it had none. The districts' own streams lacked one reading of 3 million from subregions with a link, and 301 of 184,000 from those without.
Minute 11 is much worse than minute 23, with the same water. The older flood has fuller windows, and by then streams had drifted, as below.

The lost shard had 133 flooded subregions. Its standby woke after 9 s, raised its first danger after 24 s, and answered for ten minutes after 42 to 46 s. All 25,450 alarming readings of that minute reached the streams.

### Half, 90% and the last

| Of 25 shards | Half | 90% | The last |
|---|--:|--:|--:|
| The staff's median wait, ms | 25 | 68 | 121 |
| Their p99, ms | 217 | 4,000 | Over 1% failed |
| Time to surface by stream, p99, s | 0.80 | 11 | 41 |
| A round of 27 echoes, typical, ms | 5.3 | 8.9 | 18 |

The last nine were the nine flooded shards: they had more work, and no dry shard was slowed by them. Among those, the worst were not traced apart. Hosts withheld up to 2.4 of one control machine's 4 cores.

### What the machines did

Cores of the median machine in minute 11. The last two columns are Levee's own in the crowd, and while the links were out.

| Machine | Computing | In the kernel | Tunnels and loads | Disk | Withheld | Idle | Sends, MB/s | In the crowd | Links out |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Control, flooded | 1.00 | 0.26 | 0.54 | 0.02 | 0.16 | 1.6 | 28 | 2.2 | 2.5 |
| Control, dry | 0.62 | 0.22 | 0.50 | 0.01 | 0.12 | 2.2 | 8 | 1.6 | 0.9 |
| Gateway | 0.54 | 0.17 | 0.44 | 0 | 0.06 | 1.7 | 17 | 1.4 | 0.9 |
| Storage, flooded, 185 nodes | 0.77 | 0.61 | 0.98 | 0.10 | 0.11 | 1.4 | 5.6 | 1.3 | 1.3 |
| Storage, dry | 0.54 | 0.47 | 0.99 | 0.04 | 0.14 | 1.7 | 4.9 | 1.4 | 1.1 |
| Field, flooded | 0.53 | 0.17 | 1.12 | 0 | 0.09 | 3.0 | 20 | 0.7 | 1.9 |

A flooded process held its lock a third of the time, and half of it in both overloads. Storage threads waited for a core although cores were idle: 9 at the median flooded machine, and 90 at the worst. Each national request wakes every node.

### What it found

None of these changes has run at this size.

| Found | How | Changed |
|---|---|---|
| A stream that was relayed for a district's client was refused with 400, for ever. Its news from the next shard came only with rounds, and its late readings not at all | Flooded processes refused up to 490 such calls a second. No test had a district and a relay together | The parameter has a name of its own |
| Streams drifted. Each break moved one on along its list of servers, and it never came back | One shard served 7 streams and the next 175, where each has 100 | They go back once there is room |
| An outage's gaps were built, packed and sent for every round and overview | A third of a flooded process, and 30% more in garbage collection | [Counts and sheets](gaps-in-an-outage.md) |
| A wide read was refused if over a quarter of its shards were overloaded, and a surge floods a third | Gateways answered next to no overview then | It takes half |
| Each refusal was tried about 12 times: at every gateway, and then through control processes | 220 refused overviews a second, for 18 asked | Such a refusal is final |

The check first reported 5,114 broken promises, of two kinds. Both are gone in a second check of the same records.

- 5,097 answers, all in one zone, had a window that ended just over the 100 ms later than their receipt that I had allowed for the clocks. With 300 ms there are none. That zone's machine was 40 ms behind the center's, and the field's machines were up to 80 ms apart.
  Only storage's clocks were measured during the run, and the control machines were gone by the time that I looked. So the clock is the likely cause, and is not proven.
- 17 times a zone's list lost a `control-down` alarm. Such a list has another shard's alarms about processes only while they are open, which the manual did not say and the checker did not know.

### What went wrong with the run

Gathering was stopped after five minutes, with every machine still held. Each of 25 zones asks 83 servers in turn, and the center for 1.4 GB. Four zones then lacked up to three storage machines' truth. One zone's copy of the center's record was cut short, and a slow host had not finished another's check.
Next time, give the servers back first, measure every machine's clock, and read `levee radio` before the field stops.

### What stands in the way

| Miss | Measured | Next |
|---|---|---|
| Flooded shards, while links are out | 2.5 cores of about 3 that were to be had | Run it again. A shard still builds every gap for each query |
| The crowd | 0.5 core idle, and 144 MB/s sent by the median flooded machine | Refuse before the handshake and the parsing, or serve viewers from shared answers |
| The national overview | It waits for the slowest flooded shard, whose own work for such reads is a fifth of its CPU | Share one round of the shards among gateways and thresholds |
| A short alarm list is 250 KB | The load asks for up to 200 alarms. Not traced further | |
| Ten minutes of everything alarming | About 2 million rows, in the 10 s that the load allows | Not profiled |
| The next limit, and five million sensors | Not tried | |
