# The figures of the first releases, side by side

This was the page of figures at `fea7ed1`. [Figures](../docs/figures.md) has the current ones.

## This release beside 0.2.0

Commits `786079b` and `99ce283` ran in turn, three times each, at full size on a LAN. The machine was a virtual one with 32 cores and no other work. A figure is the median, with the worst in brackets.
No promise was broken, and every guard held. [Backhauls](../docs/figures.md#backhauls) has the figures of the link and of outages.

| Figure | Target | 0.2.0 | Now | |
|---|---|---|---|---|
| Time to surface by stream in `peak`, p99 | 0.8 s | 0.74 s (0.78) | 0.77 s (0.78) | met |
| … readings that an attacker dropped | 3 s | 1.7 s (1.8) | 2.1 s (2.4) | met |
| Watermark lag in `peak`, healthy parts, p50 | 5 s | 2.3 s (2.5) | 3.3 s (3.3) | met |
| Query wait in `calm`, p99 | 10 ms | 5.8 ms (5.9) | 7.1 ms (8.1) | met |
| Cores in `peak` | 1.5 | 2.43 (2.48) | 2.46 (2.55) | **missed** |
| Memory there, after 100 s | 2 GB | 2.80 GB (2.80) | 2.72 GB (2.73) | **missed** |
| `levee sim` on one core, times real time | no slower | 3.1 (2.9) | 2.7 (2.4) | **missed** |

The commands were `levee bench peak --seed 4101 --for 100s` and `levee bench calm --seed 4102 --for 60s`, on 12 cores each, and `GOMAXPROCS=1 levee sim storm --seed 4103 --for 2m`.
Storage uses an eighth less CPU than it did, and control a fifth more, since it passes on every batch.

## Release 0.2.0

The rest of this page has not been measured again. It is of commit `46beffd`, beside the first release, `7cfea8b`. They were taken before storage nodes got their present [link](../docs/figures.md#backhauls).
Runs are at full size (40,000 sensors, 210 processes) on a LAN, with
fresh seeds and every answer checked. A figure is the median of three runs, with the worst in brackets. [Checking](../docs/figures.md) defines each one,
and the last column names its [method](#methods).

## To reach

| Figure | Target | `7cfea8b` | Now | | |
|---|---|---|---|---|---|
| Time to surface by stream in `peak`, p99 | 1.5 s | 0.42 s (0.42), polled and always on | 0.75 s (0.77) | met | A |
| … long layout | 5 s | | 2.3 s (2.5) | met | V |
| … always on | 0.25 s | 0.42 s (0.42) | 0.22 s (0.23); 0.254 s (0.281) over ten minutes | met at first; just **missed** over ten minutes | B, V |
| … readings that an attacker dropped | 3 s | 0.72 s (0.75) | 1.9 s (1.9); 1.1 s (1.5) in A's first minutes | met; **missed** in the long layout, at 3.2 s (3.3) | V |
| … node down | 5 s | 1.3 s (1.3) | 2.9 s (3.6); 3.1 s (3.8) in the long layout | met | V |
| First battery in `storm` | a year | 6 days | 494 days (494); 469 (468) end to end | met | V |
| … its radio's time on; the mean | 1.4%; 1.25% | 100% | 1.26% (1.26); 0.99% (0.99) | met; end to end 1.35% (**1.46**), and **1.58%** (1.69) over B's three minutes | V |
| … in `peak`'s flood; in the long layout | 1.8%; 4% | 100% | 1.62% (1.63); 2.48% (2.53) | met; **1.85%** (1.89) over A's four minutes | V |
| Busiest sensor's energy, 8 witnesses over none | 1.2 | 1.27, in bytes | 1.08 (1.08); 1.16 (1.18) in bytes | met | V |
| Watermark lag in `peak`, healthy parts, p50; p99 | 5 s; 12 s | 18.1 s; 18.2 s | 2.4 s (2.5); 3.0 s (3.0) | met. Once `peak`'s attacks begin, no example query is wholly healthy, and the median lag is 17 s | A |
| … in `storm` | 5 s; 12 s | 18.1 s; 18.1 s | 2.5 s (2.5); 3.2 s (3.2) | met; p99 **missed** in the long layout, at 15 s (17) | V |
| Query wait at 300 a second in `calm`, p99 | 2.5 ms | 10.5 ms (10.7) | 7.9 ms (11.6); 9.6 ms (11.6) with the whole mix of queries | **missed**. PostgreSQL takes 2.3 ms (2.5) | P, B |
| Streams held on 4 cores | 10,000 | none | 10,000, with no break | met | B |
| … time to surface with them, p99 | the same | | 0.73 s (0.84), against 0.76 s (0.83) without; 0.82 s (0.82) in the 10,000 themselves | met | B |
| Alarms in a quiet night | 1 in 10 minutes | about 17 | none in 63 minutes | met | V |
| Disk for a reading over a day old, all copies | 40 B | 376 B | 11.4 B (11.4); [12.4 B](../docs/planning.md#5-servers-and-disks) with three storage copies | met | H |
| `pressure > 100` in two subregions over 30 days, cold | 250 ms | refused | 50 ms (52) | met | H |
| Control with an empty disk: recent windows; all 30 days | 10 s; 60 s | 637 s | 6.1 s (6.2); 17 s (17) | met | H |
| Cores in `peak`, 300 queries a second | 2.5 | 2.58 (2.70) | 2.82 (2.86) | **missed**; met in `storm`, at 2.20 (2.42) | A, B |
| Memory there | 3 GB | 3.00 GB (3.03) | 2.94 GB (2.94) | met at first; **missed** as the ledger fills its 65 minutes: one `levee up storm` at 20 queries a second had 3,185 MiB after 52, still rising | A |

Other pages hold the figures of these targets:

| Target | | Figures |
|---|---|---|
| Example queries a second on 4 cores: 2 times PostgreSQL's with 256 clients, 1 with 32, 0.5 with 8 | all **missed** | [Query speed](../docs/figures.md#query-speed) |
| Varied queries, 2 times | **missed** | The same |
| Floods in Arrow, 2 times | met with 32 and 256 clients; just **missed** with 8 | The same |
| The duty engineer in a crowd: none refused or mislabelled; p99 100 ms; 600 MB | met; **missed**; met | [Query speed](../docs/figures.md#query-speed) |
| A backhaul's bytes and query wait, and recovery from an outage | some **missed** | [Backhauls](../docs/figures.md#backhauls) |
| Masking alarms, named suspects, false misbehaviour alarms, and a node that drops before acknowledging | some **missed** | [Detection](../docs/figures.md#finding-attackers) |
| 1,000,000 sensors: 1.25 times the CPU and bytes a reading | met, narrowly for bytes | [Scaling](../docs/figures.md#figures) |
| The fault campaign | | [Checking](../docs/figures.md#scale) |

## To keep

| Figure | Bound | `7cfea8b` | Now | | |
|---|---|---|---|---|---|
| Challenges to the `outage` node, a second | 2 | 0 | 0.01 (0.01); 0 at 3,000 queries a second | met | A, B |
| A node that hides readings is `suspect` | 10 s | 0.02 s (0.04) | 0.01 s (0.02) | met | A |
| Busiest sensor's transmit time in `storm`, asleep | 0.5% | | 0.32% (0.33); 0.38% (**0.54**) end to end | met; **missed** in `peak`, at 0.60% (0.63), and in the long layout, at 0.83% (0.84) | V |
| … always on | 0.25% | 0.21% (0.21) | 0.21% (0.23) | met | V |
| A storage node answers after losing an hour's disk, slowest of six | 15 s | 2.3 s (2.7) | 3.8 s (4.2) | met | R |
| First `complete` answer | 60 s | 34 s (34) | 34 s (34) | met | A |
| `levee sim` on one core, times real time | no slower; the goal is 10 | 3.8 (3.5) | 2.6 (2.5) | **missed** | S |
| … without queries | | 4.1 (4.0) | 3.4 (3.3) | | S |

The default [danger rules](../docs/alarms.md#rules) alarmed within 20 s for 199 of 200 sudden floods: after 9.5 s at the median, and 24.7 s at worst. Ten days of ordinary readings raised no alarm (method D).

## Guards

The worst value in any run of each kind, but for the runs with no witnesses. No promise was broken, and no honest node accused.

| Guard | Bound | A and B | V | V, long layout |
|---|---|---|---|---|
| Delivered by the watermark | 99.9%; 99.5% end to end; 99% long | 100% | 100%; 99.996% end to end | 99.87% |
| Two witnesses in a minute | 98% | 99.1% | 99.1% | 99.2% |
| Healthy parts `complete` | 99% calm; 95% storm | 100% | 100% | 99.7% |
| Healthy parts `unavailable`; `suspect` | 0.1%; 0.01% | 0; 0 | 0; 0 | 0; 0 |
| Natural losses called `undetermined` | 10% | none to measure | 0 | 3.2% |
| Needless gaps | 1% | 0 | 0 | 0 |
| Simulator behind real time, p99 | 100 ms | 12 ms | | |

## What limits the misses

| Miss | Limit |
|---|---|
| Query rates, and the wait at 300 a second | Every answer waits for a fresh reply from up to 18 other processes, which share the 4 cores and go on taking readings. See [where the time goes](../docs/figures.md#query-speed) |
| The duty engineer's p99 | The crowd keeps the 4 cores about nine tenths busy, and the engineer's probes need them too. It has been met on a quieter machine |
| Cores | Control takes 0.96 of them, storage 1.20, and the simulated radio and sensors 0.67. Control has grown most |
| Time to surface, always on | The flood spreads for ten minutes, and the tail grows with it. In `storm` it is 0.16 s |
| The long layout | One sensor is often the only way across a thin length near storage: see [radio cost](../docs/planning.md#2-batteries) |
| Transmit time and radio time in a flood | A third of the pressures are alarming, and relays near storage hurry each one |
| `levee sim` | Sleeping radios double the medium's events. The profile is flat |

## What got slower

| | `7cfea8b` | Now | |
|---|---|---|---|
| Time to surface, cores, `levee sim`, a storage node's recovery, transmit time | | | Above. Sleeping radios account for the first and the last |
| Readings with two witnesses in `peak` | 99.9% | 99.3% | A |
| A query's wait away from the starved node, p99, if 10,000 streams are held | 7.8 ms, with none | 71 ms (135) | A, B |
| A control process's memory with 256 clients | 208 MB | 268 MB | P |
| The duty engineer's p99 beside unread proofs | 8 ms, after refusals | 82 ms (175), with none | P |
| The binary | 41.8 MB | 57.8 MB | `CGO_ENABLED=0 go build ./cmd/levee` |

## Methods

The machine is a virtual one with 32 AMD EPYC cores, whose speed varies by up to a factor of two with its host's load. Methods A, P, S and R ran the two commits in turn.
They, B and H ran several at a time, each on cores of its own, so an idle machine may do better.

| | Command | Conditions |
|---|---|---|
| A | `levee bench peak --seed N --for 190s` | 10 cores |
| B | A with `--for 100s`, also with `--set mac=always-on` or `queries.streams=10000`; the same for `storm` and `calm`; `levee bench outage --subregions 40 --rate 3000 --warmup 40s --for 70s` | 5 to 9 cores. With the streams, both control processes share 4 further cores, and use 2.0 of them |
| P | `go run ./bench/postgres` | See [query speed](../docs/figures.md#query-speed) |
| S | `GOMAXPROCS=1 levee sim storm --seed N --for 2m`, also with `--set queries.rate=0` | |
| R | `levee bench recovery --seed N` | 2 cores, six subregions |
| H | `levee bench history --days 30 --seed N` | 4 cores, two subregions, and so two storage copies |
| V | `levee sim storm --seed N --for 10m --set queries.rate=10`, and `peak`; also with `--set witnesses=0`, `mac=always-on`, `storm=end-to-end` or `layout=long`. `quiet-night` for 21 minutes, with a rate of 0 | Virtual time, so the machine does not matter. The energy is the first battery's life without witnesses over that with them |
| D | `levee study danger --seeds 4`, and `--chance --seeds 10` | Virtual time. A flood is one subregion wide, with a third of its pressures above 80 kPa |

The figures of `7cfea8b` for the battery, energy, the quiet night and history are those of its release. The [journal](measuring.md) has every run, and the baseline's.
