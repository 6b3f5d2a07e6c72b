# Who pays for the guard

## The problem

A year on two AA cells allows a radio 1.4% of the time. Alarming readings should still surface in 1.5 s, over up to seven hops, among sensors whose neighbours change every minute.
An earlier small model, without attackers, backups or a transmit budget, favoured time slots with channel hopping (1.1 to 1.2% on, 1.2 s), and put low-power listening second (1.7 to 2.0%).

## The design

In that model most of the time on is idle listening: 0.3 ms to start up and a 1 ms guard for the two clocks' error, at every wake-up. Low-power listening wakes for a third of that.
It lost there because it had one channel, and because a broadcast had to be repeated for a whole interval. Neither is essential. Sensors have GNSS time, so samplers can hop channels
and share a broadcast slot just as slotted radios do. The two designs then differ in one thing: whether the receiver listens through the guard, or the sender calls through it.
A sensor wakes 380 times a period and sends about 14 times, so the sender should pay.

Both were built behind one schedule, with the same routing, witnesses and hurrying. `a74c483` has both (`protocol.mac: slotted`). Seed 11, 10 minutes, 8 subregions, `peak` on 40.
Times to surface are by polling four times a second.

| Mean / busiest on; p99 to surface; delivered | Low-power, 150 ms (long: 75) | Slotted, same interval | Slotted, 250 ms | Slotted, 400 ms |
|---|---|---|---|---|
| `storm` | **0.99 / 1.23%; 0.77 s; 100%** | 2.03 / 2.31%; 0.80 s; 100% | 1.73 / 2.07%; 1.05 s; 100% | 1.80 / 2.29%; 1.57 s; 100% |
| `peak` | **1.05 / 1.75%; 1.17 s; 100%** | 2.12 / 3.05%; 1.20 s; 100% | 2.47 / 4.33%; 4.5 s; 95.1% | 2.72 / 4.47%; 9.6 s; 90.1% |
| Long layout | **1.51 / 2.34%; 1.46 s; 99.98%** | 3.19 / 4.09%; 1.11 s; 99.99% | 3.23 / 4.60%; 4.4 s; 91.5% | 3.11 / 4.16%; 12.4 s; 77.4% |
| Grenoble's measured links | **0.98 / 1.22%; 0.93 s; 100%** | 2.04 / 2.34%; 0.88 s; 100% | 1.75 / 2.10%; 1.26 s; 100% | 2.00 / 2.91%; 1.78 s; 99.95% |

Slotted listening cannot buy its way back by waking less often, because busy relays then run out of cells. It did transmit less (0.19% against 0.27% in the storm), and more of its readings had two witnesses (99.65% against 99.29%).

The comparison is not quite fair to the model's best slotted design, which hears digests by appointment at each neighbour's sampling phase and so needs fewer shared slots. That was not built.
By the model's own figures it would still be on longer (1.12 / 1.29%) and slower. Cheap wake-ups made appointments needless: a shared slot every 170 ms costs 0.25%, and keeps a broadcast what it was, so pleas and solicitations needed no redesign.

## The wrong guess

I expected energy to be the hard part. The first run met the battery target. What failed was the 1% legal limit on transmit time, in the long layout: a 1 ms signal doubles a receipt's airtime,
relays shed, origins resent, and 88% of readings arrived in a storm and 41% in a flood.

| Long layout in a flood, step by step | Delivered | Unicasts a reading |
|---|---|---|
| First version, waking every 150 ms | 41% | 44 |
| Waking every 50 ms; a flood recognised at 10% of readings alarming, not 20% | 82% | 34 |
| … every 30 ms (not kept) | 88% | 33 |
| 70 ms; phase lock; a copy of a receipt goes no further; three follow-up cells | 97.9% | 28 |
| Four follow-up cells; only urgent reports give up after one wake-up; 75 ms; shorter waits for receipts | 97.2% | 28 |
| Only neighbours ahead answer a solicitation; three detours; one courier to a plea in a flood | 99.7% | 23 |

The 30 ms row showed that cells were not the limit. Counting frames by kind did: 18% of readings were resent, mostly because their receipt had been lost on the way back.
Giving up on a sleeping relay after one wake-up, to try another, seemed sure to help. For ordinary reports it hurt (97.9% against 99.2%), since each lost link ack then made a copy that travelled on by itself.

## Starting

With 700 sensors a subregion, or 400 in a flood, the network jammed and stayed so. It looked like a capacity limit, and doubling the resend waits under strain hardly helped (89% to 93%).
It was the start: every sensor sent its first beacon within 0.8 s, into five shared slots. Spread over a quarter of a period, both cases delivered 100%.

Neighbours whose sampling phases are close meet in the same shared slot period after period, so I tried delaying each beacon by a random slot. Two witnesses fell from 99.3% to 98.9%:
the roster's phases are spread more evenly than chance is. It was not committed.

## The default interval

| Wake interval | `storm`, 100 subregions, 5 minutes: mean / busiest on | `peak` p99 by stream | 90% of pressures alarming and a node down: delivered |
|---|---|---|---|
| 110 ms | 1.10 / 1.49% | 0.73 s | 99.99% |
| 130 ms | 1.04 / 1.40% | 0.82 s | 99.6% |
| **150 ms** | 0.99 / 1.33% | 0.91 s | 97.8% |

150 ms keeps even a short run's busiest sensor under 1.4%. A planner who expects floods far worse than `peak`'s should take 110 ms.
