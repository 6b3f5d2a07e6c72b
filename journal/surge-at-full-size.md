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

This was before gateways, standbys and cells: `ff87e402`, with the crowd apart, seed 20202, and no shard lost. Minutes 11 to 19 were measured. Control and storage machines had 3 cores, and the field 6. It cost 32 core-hours.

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
| Lost links | 0.8 core more at each flooded process, and 0.5 at dry ones. Every round of a stream, and every overview, builds each gap anew | See below |
| One replica on a fraction of its CPU | Its shard's median wait was 220 ms, and the next shard's 50. It passed its health checks, so clients kept sending it half of their queries | Such a process now says that it is starved, and hands the lead to its twin |

I first had the client keep each server's pace, and ask a twin that was twice as quick (the commit "Send queries to a replica's twin while that is much quicker"). It worked in a model, but moved no lead, and helped no client that had not tried the twin. So it went.
Its first version also tried a twin whose pace it did not know, and counted a hedge that it gave up as a quick reply. Both made it ask more when all servers were slow, and two tests caught that.
I wrote a second signal for the shedder, from how far the ledger is behind, and dropped it unmeasured: it would also refuse viewers after a repair, which they do not cause.
