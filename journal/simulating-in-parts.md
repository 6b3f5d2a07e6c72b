# Simulating a large network in parts

## The problem

`levee sim` ran the full network, of 200 subregions, at twice real time. It used one core, however many there were, so a planner waited half a day for a day. The aims were 8 times real time on 8 cores, and 3 times on one.

Three things had to stay. A seed gives the same output on any machine. Every seed that a test or a bug report records keeps its meaning. And the simulator finds what it found before.

Unless they say otherwise, the figures are for `levee sim storm --seed 4103 --for 2m`, on virtual machines with AMD EPYC cores that others shared. The same binary varied by a fifth between runs. So times on 8 cores are from runs in turn. CPU on one core is from two programs that ran at once **on the same core**, which agree within about 2%.

## The design

A *part* is some processes with a clock, an agenda and random numbers of their own. Each ten subregions are one, with their sensors, radio and storage nodes, and so is each control process and gateway. Parts run side by side for a *window* of 2 ms. Then the *conductor* runs alone, with the faults, the clients and the operator. The checker follows on a goroutine of its own. [`run/sim`](../internal/run/sim/doc.go) has the rules.

There is one way for a part to reach another: `hand`. Within a part it is a plain call, and otherwise the work waits for the end of the window. **A small network is one part, so it runs the same code, and plays as it always did.** No test of the simulator, the campaign or a study is large enough to be divided. Campaign seeds 1 to 50 gave the same reports as before, byte for byte, but for the one [below](#what-the-comparison-found).

What divides a network is its size, and never the machine. Which goroutine plays a part changes nothing, since outboxes are emptied in a fixed order.

### What a divided run gives up

| | One part | Divided |
|---|--:|--:|
| Query wait on a LAN: median; p99 | 1.4; 7.2 ms | 8.4; 20.5 ms |
| Time to surface, median | 201 ms | 210 ms |
| Watermark lag: median; p99 | 3.1; 4.8 s | 3.1; 4.9 s |
| Unicast frames | 1,440,870 | 1,432,414 |
| Receptions that collided | 8.94% | 8.88% |

- A packet between parts leaves at the end of its window. A follower's query crosses four times. A backhaul's own delay hides that wait, since the longer of the two counts.
- A fault comes at the end of its window, up to 2 ms late.
- A frame across a border is heard up to 2 ms late, and spoils none that has ended since. The radio processes of a real cluster have the same borders.
- Captured sensors pool their keys only within their part, as in a real cluster they do within their process.
- If a scenario pauses a process of sensors, each part has that process's 50 subregions, because its sensors wait in one queue.

### Options that were not taken

| Option | Why not |
|---|---|
| Only the field in parallel, with storage and control on one thread behind it | It keeps a LAN's delays exact. But a prototype reached 5 times real time, with a bound of 5.6, and more shards would gain nothing |
| A copy of the simulation for each part, beside the serial code | That was the other prototype. Two paths would drift apart, and it had a race that broke promises |
| No windows: each part runs as far ahead as its slowest input allows | It would win back the quarter that the busiest part waits. But clients, faults and handshakes would have no moment at which all stands still |
| Windows as short as a LAN's least delay, 0.1 ms | There is about 40 µs of work in one, and less than that can overlap |

## On 8 cores

Each row adds to the one before. The first is one run on another machine, and the rest are four runs in turn.

| Change | Seconds | Times real time |
|---|--:|--:|
| One part | 63 | 1.9 |
| Parts, with the checker behind | 16.8, 16.9, 17.7, 22.5 | 6.9 |
| A goroutine that waits makes way every 200 µs, and not every few | 15.2, 15.3, 15.4, 16.9 | 7.8 |
| Only messages with batches are copied between control processes | 14.2, 14.5, 14.6, 15.0 | **8.2** |

**So the aim is only just met, and only on a quiet host.** Three later runs, each beside a run on a ninth core, reached 8.3, 6.1 and 5.9. During the two slow ones the host kept the virtual cores waiting. Only `storm` was timed.

A goroutine that makes way goes on in any thread. So the busiest part kept moving to a core with a cold cache.

### Where the time goes

This is a run of the second row, with a clock round each part.

| | Seconds |
|---|--:|
| The replica that leads the storage nodes | 11.1 |
| Windows in which the other replica, with 6.4 s in all, took longer | 2.2 |
| Windows in which a stretch of the levee took longer. All 20 have 28.8 s | 0.6 |
| Opening and closing 60,000 windows | 0.8 |
| The conductor, and the start | 0.8 |
| **The run** | **15.5** |

All the parts together are 46 s, which 8 cores could do in 5.8. But one control process is one part, so **the limit is that replica's own time**, and the run takes 1.4 times as long. Half of the replica's time is probes and their replies. Four cores reach 6.6 to 7.6 times real time already, so more than eight gain little for one shard.

### Tried, and not kept

| Change | Result |
|---|---|
| Windows of 4 ms | 12.6 to 15.8 s, so about 5% faster. A query then waits 16 ms |
| Windows of 1 ms | A query waits 4.5 ms, but the run is 15% slower |
| 7 or 20 subregions in a part | Within the noise, and on one core too |
| Sleeping after 30 µs of waiting | 26 to 30 s. A window is too short to wake a thread for |
| The processor's pause instruction while waiting | Nothing. I had guessed that waiting threads slowed their cores' twins |
| A core for each replica, which takes no other part | 13.7, 19.5 and 21.4 s, against 14.5, 19.6 and 20.3 |
| No garbage collection | Nothing |

## Five shards

This is `levee sim storm --seed 4103 --for 30s --subregions 1000`, with its start, in three runs in turn. The host was busy during the first two divided ones. No promise broke.

| | Seconds | Times real time |
|---|--:|--:|
| One part | 78.9, 71.3, 64.7 | 0.4 |
| Divided, on 8 cores | 16.7, 16.5, 11.1 | **1.8 to 2.7** |
| Divided, on 32 cores | 14.2, 14.1, 11.2 | 2.1 to 2.7 |

So five shards gain four to six times, and cores beyond eight add little. I did not trace why. The conductor switches all 200,000 sensors on alone, which weighs in so short a run, and each window waits for the slowest of ten replicas.

## On one core: a miss

One core still runs at about twice real time: 1.7 to 2.5 in three runs, where one part had 2.2 to 2.3 with less running beside it. Beside the last commit with one part, on one core, a run takes 66.0 s against 64.8. Parts cost 5% at first, for the borders and the copied messages. A small network takes 1 to 2% longer than it did.

| Share of 68 s | % |
|---|--:|
| The levee: sensors, medium, storage nodes and the truth's tap | 56 |
| The two replicas | 24 and 13 |
| The checker and the clients | 5 |
| Of all that, the garbage collector with its write barriers | 7 |

No function has over 3%. Most samples are on the first touch of some sensor, link or record. Two measurements show what stands in the way:

- **With everything in the cache, it would only just reach 3.** Ten subregions for 40 minutes, with a twentieth of the queries, are the same work. They took 40.0 s, beside 62.4 for the full network.
- **With no query at all, it would not quite.** That took 42.1 s, beside 56.7.

| Tried | CPU |
|---|--:|
| [Prefetch instructions](simulating-in-parts-prefetch.patch) for the radios and sensors of the next two windows | +1 to +5% |
| `GOGC=250` | −1%, for 1 GB more |
| Windows of 4 ms | 0 |

[Reading ahead](simulation-speed.md#after-the-radios-began-to-sleep) had failed before. I put that down to its plain loads, which hold up what follows, but real prefetches did no better. I do not know why: these machines have no performance counters. What is left is to make the nodes themselves do less.

## Does it still find bugs?

`levee campaign --divided` plays each seed in parts of one or two subregions. Seeds 1 to 50 passed.

The campaign, whose networks are one part, caught all 45 planted bugs. One of them, `a-late-leader-is-followed`, had not compiled for some time, and was mended first. In parts, the campaign was given 22 of them to the end, and caught each: all those about labels, the watermark, streams, clocks and syncs, and at least one about links. There was no time for the rest.

`TestASeedGivesTheSameRunOnAnyNumberOfCores` plays four small networks in parts, with gateways, standbys, backhauls, CPU budgets, attackers, growth, a rekey and damaged disks. It compares all truth, answers, streams and alarms on one core, on two, and with a goroutine for each part. CI runs it with the race detector too.
That last mode is for the detector, which cannot see what two parts share while one goroutine plays both. When a stream was made to read another part's clock, which was the prototype's race, it gave 39 reports. Two rarer slips that were planted with it gave none: the detector sees only accesses that meet in one window.

### What the comparison found

Seed 34 differed between the old simulator and the new. It then differed between two runs of the old one, about one time in five. An alarm's `weights` were a Go map, which CBOR wrote in any order. That changed the hash of the office batch, and from there the run. Weights are now written in order.

## Two campaign seeds that had not been traced

- **41000029 was the simulator's fault, and the checker's.** A control process passes a wide query to a gateway of its own site, but the simulator took every gateway in turn. The checker did not know where a gateway stands, so it blamed the sound site for the answers of one behind the poor link. Now only the answers that the sound site's own processes take are held to that rule, as was always so for control processes.
- **271 of `--takeover`, in a shrunk form, was a standby's.** Once the replicas were back it read no history, and fetched a newly sealed segment only after a window had become `unavailable` for want of it. It now fetches any that bears on the last ten minutes. That needs a `seal_after` of less than that.

[Seed 930299](short-of-cpu.md#what-stands-in-the-way) is a limit of capacity, and still fails.
