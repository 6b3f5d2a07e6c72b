# What the radio costs

These runs are as they stood at `fea7ed1`.

This page compares [wake intervals](../docs/protocol.md#the-simulated-radio), and the [encodings and routings](../docs/scenarios.md#protocol) of witness records, on the same seeds.
Figures for the full network are in [figures](../docs/figures.md).

```sh
levee study sleep --seed 31 --plots charts              # the first table and plot: about 2 core-minutes
levee study radio --seed 31 --plots charts              # the second table and the other plots: about 8
levee study radio --seed 31 --witnesses 8 --set layout=long
levee study radio --seed 31 --witnesses 8 --set storm=end-to-end
levee study radio --seed 31 --witnesses 8 --set mac=always-on
go run ./tools/plot -o journal/charts charts/*.json        # draws the charts that were saved
```

Each row is two 15-minute runs on 10 subregions with 12% of frames lost, in virtual time, so the hardware does not matter. Every figure in a row is from the same runs.
The busiest sensor and the first battery are those of the worse seed, and get a little worse as the network grows.

| Column | Meaning |
|---|---|
| Radio on, first battery | By the [meter](../docs/protocol.md#the-simulated-radio), which leaves out GNSS and the processor |
| Time to surface | From taking an alarming reading until a client has it, over a LAN |
| Transmit time | Highest share of five minutes that one sensor spent sending. The target is 0.5% asleep and 0.25% always on; the budget is 1% |
| Delivered | Readings at a storage node by the watermark |
| Two witnesses | Readings with two records a minute after they were taken. It must be 98% |
| Energy, bytes against none | The busiest sensor's steady current, and its bytes sent and received, over those with the same routing and no witnesses. The target for the energy is 1.2 |

## Time to surface against battery life

The scenario is `masking`: a storm, with seepage and captured relays in one subregion. Times are through a stream.

![Time to surface against days of battery, for each wake interval](../docs/radio-sleep.svg)

| Wake interval | Radio on, mean | Busiest | First battery, days | Time to surface, p50 | p99 | Transmit time | Delivered | Two witnesses |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| always-on | 100.00% | 100.00% | 6 | 67.1 ms | 171.0 ms | 0.209% | 100.000% | 99.77% |
| 30ms | 2.08% | 2.27% | 250 | 93.2 ms | 261.1 ms | 0.279% | 100.000% | 99.20% |
| 50ms | 1.52% | 1.69% | 335 | 115.2 ms | 360.4 ms | 0.306% | 100.000% | 99.21% |
| 80ms | 1.20% | 1.38% | 414 | 149.5 ms | 458.8 ms | 0.330% | 100.000% | 99.27% |
| 110ms | 1.10% | 1.27% | 448 | 169.0 ms | 561.2 ms | 0.292% | 100.000% | 99.19% |
| 150ms | 0.99% | 1.17% | 490 | 215.0 ms | 684.0 ms | 0.314% | 100.000% | 99.22% |
| 200ms | 0.93% | 1.14% | 511 | 242.7 ms | 856.1 ms | 0.378% | 100.000% | 99.15% |
| 300ms | 0.92% | 1.17% | 498 | 327.7 ms | 1.1 s | 0.453% | 100.000% | 99.14% |

- The default, 150 ms, is near the longest life. Beyond 200 ms, frames collide in the busy relays' cells, and the retries cost more than the sleep saves.
- A year allows about 70 ms.
- A shorter interval also carries more. With 90% of pressures alarming and a storage node down, 150 ms delivers 97.8% of readings by the watermark, and 110 ms 99.99%.

## Witnesses

Sensors next to storage relay everyone's witness records. With no witnesses, sensors still send beacons, without a digest. The scenario is `storm`.

![Days until the first battery is flat](charts/radio-battery.svg)

Eight witnesses in a bitmap cost 8% of the battery, mostly for its two tags, one in the beacon and one in the block. Plain digests cost 28%.
Witnessing by exception saves only the further members, so the default is `bitmap`, whose eight records do not depend on the origin living to plead.
Two witnesses are too few: one of them often misses the digest.

![The busiest sensor's transmit time against the number of witnesses](charts/radio-transmit.svg)

Spreading the last hop cuts the worst transmit time. It costs 3% of the steady battery life, since some reports take one hop more.

![The busiest sensor's bytes against the number of witnesses](charts/radio-bytes.svg)

![Mean bytes a second by hops from storage](charts/radio-hops.svg)

| Routing | Encoding | Witnesses | Busiest radio on | First battery, days | Energy against none | Bytes against none | Transmit time | Delivered | Two witnesses | Time to surface, p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| tree | none | 0 | 1.18% | 554 | 1.00 | 1.00 | 0.337% | 100.000% | 0.00% | 823.3 ms |
| tree | plain | 2 | 1.35% | 506 | 1.10 | 1.24 | 0.503% | 100.000% | 90.30% | 643.1 ms |
| tree | plain | 4 | 1.53% | 479 | 1.16 | 1.46 | 0.709% | 100.000% | 98.61% | 659.5 ms |
| tree | plain | 8 | 1.65% | 444 | 1.25 | 1.62 | 0.802% | 100.000% | 99.06% | 688.1 ms |
| tree | plain | 12 | 2.00% | 409 | 1.35 | 2.06 | 0.823% | 100.000% | 99.30% | 733.2 ms |
| tree | bitmap | 2 | 1.26% | 520 | 1.07 | 1.11 | 0.381% | 100.000% | 90.50% | 659.5 ms |
| tree | bitmap | 4 | 1.27% | 517 | 1.07 | 1.15 | 0.398% | 100.000% | 98.66% | 671.7 ms |
| tree | bitmap | 8 | 1.28% | 516 | 1.08 | 1.16 | 0.429% | 100.000% | 99.26% | 610.3 ms |
| tree | bitmap | 12 | 1.38% | 513 | 1.08 | 1.24 | 0.487% | 100.000% | 99.57% | 585.7 ms |
| tree | exception | 2 | 1.26% | 520 | 1.07 | 1.11 | 0.381% | 100.000% | 90.50% | 659.5 ms |
| tree | exception | 4 | 1.27% | 517 | 1.07 | 1.15 | 0.398% | 100.000% | 98.66% | 671.7 ms |
| tree | exception | 8 | 1.35% | 516 | 1.07 | 1.18 | 0.444% | 100.000% | 98.67% | 647.2 ms |
| tree | exception | 12 | 1.29% | 518 | 1.07 | 1.15 | 0.405% | 100.000% | 98.66% | 602.1 ms |
| spread | none | 0 | 1.07% | 541 | 1.00 | 1.00 | 0.222% | 100.000% | 0.00% | 757.8 ms |
| spread | plain | 2 | 1.18% | 489 | 1.11 | 1.23 | 0.335% | 100.000% | 89.73% | 692.2 ms |
| spread | plain | 4 | 1.29% | 460 | 1.18 | 1.41 | 0.518% | 100.000% | 98.39% | 679.9 ms |
| spread | plain | 8 | 1.45% | 424 | 1.28 | 1.62 | 0.590% | 100.000% | 98.93% | 692.2 ms |
| spread | plain | 12 | 1.67% | 387 | 1.40 | 1.90 | 0.812% | 100.000% | 99.20% | 696.3 ms |
| spread | bitmap | 2 | 1.13% | 506 | 1.07 | 1.11 | 0.271% | 100.000% | 90.18% | 663.6 ms |
| spread | bitmap | 4 | 1.16% | 501 | 1.08 | 1.16 | 0.304% | 100.000% | 98.62% | 639.0 ms |
| spread | bitmap | 8 | 1.17% | 501 | 1.08 | 1.14 | 0.358% | 100.000% | 99.23% | 630.8 ms |
| spread | bitmap | 12 | 1.20% | 497 | 1.09 | 1.16 | 0.410% | 100.000% | 99.54% | 610.3 ms |
| spread | exception | 2 | 1.13% | 506 | 1.07 | 1.11 | 0.271% | 100.000% | 90.18% | 663.6 ms |
| spread | exception | 4 | 1.16% | 501 | 1.08 | 1.16 | 0.304% | 100.000% | 98.62% | 639.0 ms |
| spread | exception | 8 | 1.14% | 503 | 1.08 | 1.11 | 0.344% | 100.000% | 98.58% | 667.6 ms |
| spread | exception | 12 | 1.15% | 501 | 1.08 | 1.14 | 0.305% | 100.000% | 98.59% | 643.1 ms |

### Long layout

Here the worst sensor is usually the only way across a thinly covered length near storage, and carries half a subregion's reports for a few periods. No choice of
route relieves it, and it misses the 0.5% target. At the 1% budget it sheds ordinary readings, which `plain` makes common.

Failover has the same limit. While a storage node is down, its subregion's reports crowd the neighbours' last hops, and some ordinary readings wait in their
sensors' buffers for the repair. Alarming readings go first. After five minutes with every other storage node down, half of the backlog is acknowledged in 6 minutes
and nine tenths in 15; in the default layout that takes 80 s and 160 s.

| Routing | Encoding | Witnesses | Busiest radio on | First battery, days | Energy against none | Bytes against none | Transmit time | Delivered | Two witnesses | Time to surface, p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| spread | none | 0 | 1.91% | 325 | 1.00 | 1.00 | 0.748% | 99.990% | 0.00% | 1.8 s |
| spread | plain | 8 | 2.77% | 221 | 1.47 | 2.08 | 0.884% | 93.381% | 97.57% | 1.1 s |
| spread | bitmap | 8 | 2.06% | 304 | 1.07 | 1.22 | 0.801% | 99.985% | 99.36% | 917.5 ms |
| spread | exception | 8 | 2.03% | 304 | 1.07 | 1.14 | 0.764% | 99.982% | 98.77% | 897.0 ms |

### 12% of reports lost after link retries

Couriers are witnesses, so without witnesses an alarming reading waits for its origin's burst of loss to end.

| Routing | Encoding | Witnesses | Busiest radio on | First battery, days | Energy against none | Bytes against none | Transmit time | Delivered | Two witnesses | Time to surface, p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| spread | none | 0 | 1.09% | 520 | 1.00 | 1.00 | 0.257% | 99.998% | 0.00% | 5.2 s |
| spread | plain | 8 | 1.56% | 398 | 1.31 | 1.70 | 0.563% | 99.991% | 98.85% | 819.2 ms |
| spread | bitmap | 8 | 1.22% | 478 | 1.09 | 1.17 | 0.370% | 99.997% | 99.09% | 880.6 ms |
| spread | exception | 8 | 1.21% | 480 | 1.08 | 1.18 | 0.347% | 99.995% | 98.49% | 720.9 ms |

### Always on

A receiver that is always on uses the same energy whatever it hears, so here the cost shows in bytes.

| Routing | Encoding | Witnesses | Busiest radio on | First battery, days | Energy against none | Bytes against none | Transmit time | Delivered | Two witnesses | Time to surface, p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| spread | none | 0 | 100.00% | 6 | 1.00 | 1.00 | 0.135% | 100.000% | 0.00% | 142.3 ms |
| spread | plain | 8 | 100.00% | 6 | 1.00 | 2.43 | 0.399% | 100.000% | 99.59% | 208.9 ms |
| spread | bitmap | 8 | 100.00% | 6 | 1.00 | 1.30 | 0.269% | 100.000% | 99.77% | 150.5 ms |
| spread | exception | 8 | 100.00% | 6 | 1.00 | 1.26 | 0.215% | 100.000% | 99.61% | 159.7 ms |

## Density

All of a subregion's reports and receipts pass one radio, its storage node's. Senders on opposite sides cannot hear each other, so past a point they collide there, and their resends keep it jammed.
Readings then become gaps. No promise is broken.

| Sensors in a subregion, each reporting every 30 s | With either `mac` |
|---|---|
| Up to 300 (10 readings a second) | Keeps up in `peak`: a flood, an attack and a neighbour's outage at once. At 300 it delivers 100% in time asleep, and 99.6% always on |
| Up to 600 | Keeps up in `storm`. At 400, `peak` delivers 96% in time asleep and 83% always on |
| More | Can jam in any weather, from about 700 |

Every command that loads a scenario warns above 10 readings a second. Use more, shorter subregions or a longer `period`.
Density also costs battery, since each sensor hears more beacons: the first one lasts 350 days with 400 sensors, and 255 with 600.
To repeat: `levee sim peak --subregions 20 --for 6m --set layout.sensors=400`.

## A fringe

Real links get worse towards the edge of range. Sensors [learn this by themselves](../docs/protocol.md#routing) and take shorter hops, so no other setting has to change.

| `radio.fringe` | 0 | 0.5 |
|---|--:|--:|
| Time to surface in `peak`, p99 | 0.8 s | 1.6 s |
| Delivered by the watermark there | 100% | 99.99% |
| First battery in `storm` | 490 days | 409 days |
| Busiest sensor's transmit time there | 0.31% | 0.55% |

To repeat: `levee sim peak --for 6m --seed 101 --set queries.rate=10` and `levee sim storm --subregions 10 --seed 101 --set queries.rate=2`, each with `--set radio.fringe=0.5`.
More hops need more of the transmit budget. The long layout delivers 99% in time with a fringe of 0.25, but only 70% with one of 0.5: use shorter subregions there.
