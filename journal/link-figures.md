# Measuring the link, outages, failover and growth

These are the runs behind the [figures](../docs/figures.md#backhauls) of backhauls and outages, as they stood at `fea7ed1`.

## Measured

Each figure is from one run, and bold ones miss their target. Bytes are a storage node's mean MB a day, sent and received.

| On machines (and simulated) | Target | `cellular` | `storm-cellular` | `satellite` |
|---|---|---|---|---|
| Bytes in `storm`, with queries | 300 | 268 (273) | 285 (286) | 285 (280) |
| … with ten times the queries | | 272 | 280 | 279 |
| … with none | 200 | 181 | 197 | **205** |
| … in `peak` | 750 | (367) | (396) | (415) |
| … with 8 replicas | 1.1 times | | (294) | |
| Query wait between faults, p99, in ms | 350; 550; 1,050 | 315 (301) | 528 (512) | 950 (946) |

The busiest node moves about a fifth more than the mean in `storm`, since the ends of a levee give some nodes a fourth log to hold. In `peak` it moves up to 718 MB.
With every pressure alarming on `storm-cellular`, time to surface is 1.6 s at p99.

In the next table, five neighbours are out during a flood. Times count from the repair.

| Simulated (and on machines) | Target | `cellular` | `storm-cellular` | `satellite` |
|---|---|---|---|---|
| The slowest is available, after 10 minutes cut off | 30 s | 5.6 s (5.8) | 22 s (**31**) | 27 s (28) |
| … after an hour cut off | 3 min | 15 s | 100 s | 70 s |
| … after an hour without power | 3 min | 1.8 s | 2.9 s | 7.9 s |
| The outage's own window is `complete`, after an hour cut off | 6 min | 2.2 min | 2.5 min | 2.2 min |
| … after an hour without power | 30 min | 16 min | 15 min | 15 min |
| Time to surface in the next five minutes, p99, after 10 minutes cut off | 3 s | 1.1 s (1.1) | 1.2 s (1.4) | 1.6 s (1.8) |
| … after an hour without power | 3 s | 1.3 s | 1.5 s | 1.8 s |

The window is asked for pressures above 80 kPa, and sensors [send bands ahead of values](../docs/protocol.md#receipts-and-resends). After an hour without power the last values take about 35 minutes, so a query with no threshold is `complete` only then. The relays' transmit budget limits that.

The simulated figures are of commit `0aa6bd7`, and of `84bd9ac` for outages of an hour. They come from `levee study outages --seed 51`, and from `levee sim storm --subregions 20 --for 5m --seed 52 --set queries.rate=30 --set backhaul=NAME`,
which asks each node as often as 300 queries a second do at full size. `peak` ran with 18 subregions for 8 minutes.

The machines ran commit `04eeebe`, with 18 subregions and 27 or 300 queries a second. Each link's 18 storage nodes shared one virtual machine, the control processes a second, and the field and the load a third.
The network between them had an MTU of 1,280, made the delay, and lost packets in both directions. The scenario gave each node's rate and its cut. Bytes are the kernel's count of the
storage machine's IP traffic with the control machine. `levee check --skew 50ms` found no broken promise in 43,584 answers on each link. [NAT](../docs/figures.md#backhauls) is tested apart, in network namespaces.

## Counting bytes

`levee_backhaul_bytes_total` in [`/metrics`](../docs/api.md) is each node's own count of its IP bytes, with headers and handshakes. It leaves out the simulated radio, and any look-ups of host names.

To count by the kernel instead, run this as root, with iproute2 and nftables. It builds a carrier out of network namespaces, with NAT and a path MTU of 1,280, and runs a storage machine in each.
It prints each one's MB a day, and then how long they are unavailable when all their addresses change. The delay and loss are the scenario's imitation, which loses a packet before the kernel can count it as sent.

```sh
go run ./bench/link -scenario storm -subregions 20 -set backhaul=cellular -rate 30
```

## How far apart links may be

A digest travels at most 30 subregions, so satellite links must be at most 60 subregions apart, and 30 from the levee's ends.
Closer links show more of a deep flood, and sooner. To try your own spacing:

```sh
levee study sight --apart 20,40 --share 0.6
```

These figures are from `levee study sight --seed 7 --fault cut,power-loss,mix`, in virtual time, in `storm`, with a third of all the pressure readings between the links alarming.
They are for the readings of the outage's first 150 s, and each is the worst of the faults. The mix was run at 60 apart only. The links are satellites; at 10 and 60 apart, the two cellular links were as fast or up to a second faster.
A p99 is a miss if over 1% of the readings are not seen within 200 s. One lost train can cause that.

| Links apart | Subregions from a link | Readings seen | Time to surface: median; p99 | Slowest danger alarm, after its rule is met |
|--:|--:|--:|--:|--:|
| 10 | 1 to 5 | 100% | 13 s; 25 s | 24 s |
| 40 | 1 to 5 | 99.7% | 13 s; 27 s | 30 s |
| 40 | 6 to 20 | 99.9% | 46 s; 73 s | 69 s |
| 60 | 1 to 5 | 99.9% | 14 s; 27 s | 25 s |
| 60 | 6 to 20 | 99.4% | 47 s; 77 s | 76 s |
| 60 | 21 to 30 | 99.6%; 98.8% without power | 87 s; 107 s, and a miss without power | 105 s |

These harder cases are with `--fault mix`. Attackers are in every fifth subregion, and sensors come three to a group, around the storage node.

| Case | Links apart | Seen at 1 to 5 subregions; further in | p99 | Slowest danger alarm |
|---|--:|--:|--:|--:|
| Captured nodes: `--attack drop-before-ack` | 20 | 100%; 100% | 27 s; 42 s | 37 s |
| Relays that drop trains: `--attack drop-blind` | 10 | 100% | 28 s | 24 s |
| | 20 | 97%; 89% | Missed | 39 s |
| Flooders, who drop trains too: `--attack flood` | 10 | 99.4% | 33 s | 24 s |
| | 20 | 94%; 89% | Missed | 43 s |
| | 40 | 83%; 46% | Missed | 87 s |
| `--set radio.fringe=0.5` | 20 | 100%; 99.9% | 28 s; 47 s | 39 s |
| | 40 | 96%; 72% | Missed | 71 s |
| A longer outage: `--for 8m` | 40 | 99.9%; 98% | 23 s; missed | 69 s |

What limits the wider spacings is the transmit budget, which the relays around each storage node then spend in full.
With a fringe of 0.5, keep links within 20 subregions: at 40 apart, the checker finds minutes in which under half of the readings near a link come out.

## When a control process fails

```sh
go build -o bin/levee ./cmd/levee && bench/failover/run.sh bin/levee nginx   # or haproxy
```

This runs `peak` with 40 subregions and without its own faults, on a LAN, and sends 300 queries a second by each way. It strikes each of two replicas for 4 s, the leading one included.
The table has the slowest wait in each of three runs, in milliseconds, on a 32-core AMD EPYC that was busy with other work. No query failed or was `unavailable`, and no promise was broken.

| The process is | Go client | nginx | HAProxy, one run |
|---|---|---|---|
| Well | 48, 44, 32 | 48, 48, 27 | 106 |
| Killed and restarted | 79, 82, 39 | 164, 143, 102 | 210 |
| Paused | 194, 189, 195 | 301, 232, 259 | 4,145: the whole pause |
| Cut from everything | 199, 206, 191 | 223, 222, 208 | 430 |
| Cut from storage alone | 557, 297, 227 | 778, 289, 281 | |

The first run's figures in the last row come from a stall 2 s before the fault.

## Growth

`storm` on one shared machine of 32 cores, under two loads of `levee load --rate 100`, grew from 2 replicas to 8, from 20 subregions to 220 with a second shard, and went back to 2 replicas.
Meanwhile storage and control processes were killed, cut, wiped and given old disks, and one command was interrupted.

| | |
|---|---|
| From 2 replicas to 8, all ready | 12 s |
| From 20 subregions to 220, until the command ended | 50 s. They began 153 s after it was first given |
| From 8 replicas to 2, in two shards | 17 s |
| `levee check` | No broken promise and no failed query in 45,109 answers |
| A window from before the growth | The same rows, gaps and parts afterwards, and again after a backup and restore |

## A second time on machines, and a rig that was too small

The set-up was as before: each link's storage nodes on one virtual machine of 2 cores, and a network with an MTU of 1,280 that made the delay and loss. That network was a tunnel, served by one process on each machine.
I ran up to twenty networks on it at once to save time, and that spoilt most of the runs.

| At `f9292f0`, 18 subregions | `cellular` | `storm-cellular` | `satellite` |
|---|---|---|---|
| MB a day in `storm`, with 27 queries a second | 267 | 277 | 263 |
| … with none | 180 | 195 | 208 |
| … with 8 replicas and 900 streams | 270 | | |
| Query wait, p99, ms | 315 | 549 | 950 |

The rows with queries are of a second load. In the first, 10,000 streams on those 18 subregions overloaded the control machine: the same networks moved 313 to 336 MB, or 429 with the 8 replicas, and waited up to 4.8 s.
Neither load was held against the truth. At `d1d0859`, with the field's machine overloaded, `storm` gave 287 to 308 MB, two shards 303 on `storm-cellular`, and `peak` 440 to 468.

**The outages on machines gave no usable figure.** There were three sets: an hour at `3f9b3c4`, and ten minutes at `d1d0859` and at `f9292f0`, each cut off and without power on all three links.

- None had a wrong `complete`, a forged row or a lost reading. The ten-minute sets broke the rule that a stream's label is fresh, up to four times a run. The first of them also broke the rule that readings come out of an outage.
- In that first set the field's machine had a load of 50 on 4 cores. In the others, a quarter to three quarters of healthy parts were `unavailable` after the repair. Nodes that had been cut off for ten minutes took up to 380 s to be available,
  and those cut off for an hour were not within six minutes. Ten-minute windows were `complete` after 7 to 12 minutes, and no hour's window within 23.
- I blame the rig, but have not proved it. Answers about an outage list thousands of gaps, and six loads of them shared the control machine's tunnel, whose process had used four times the CPU of the busiest control process. Waits had doubled before the repair.
  On one machine with the imitated link, a shorter outage under the same load gave a p99 of 301 ms afterwards.

They must be run again, one network at a time, with the clients on the control machine.
