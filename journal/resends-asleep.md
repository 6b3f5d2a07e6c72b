# Resends, couriers and outages when receipts are slow

## When to resend

Asleep, a report and its receipt take about 0.2 s a hop (median 0.32 s at 25 m from storage, 1.4 s at 225 m). The fixed timers of 0.5 and 2 s then resent readings that had arrived:
11.4 unicasts a reading in `storm`, where 8.5 are needed.

1. **Wait out every sending.** The load fell, but a wait for a far backup took up to 10 s, and the resends no longer fitted before the watermark. With a tenth of relays dropping alarms, 93% of dropped readings were rows in time, where 99% must be.
2. **Wait only for the same route.** Better, but the steps behind a delayed one were still late.
3. **Wait for the first two sendings, then keep the old pace,** and give a backup's turn to the primary while a sending to it is under way. Kept.

## The backhaul

One configuration must serve a LAN and a satellite, so a sensor learns the delay from its own genuine receipts. The first estimate took the lower quartile, less storage's usual wait for a batch.
In a flood every batch is sealed early, so it came out 300 ms short. Each sample now allows for its own kind of batch, and the median is used.

| Unicasts a reading in a flood | LAN | 150 ms, 3% loss | 600 ms |
|---|---|---|---|
| Lower quartile | 9.5 | 13.9 | 18.7 |
| Median, by kind of batch | 9.4 | 10.8 | 12.9 |

A slow link is also uneven. In `peak` over the 150 ms link, waiting 1.5 times the median cut the unicasts from 15.5 to 12.5, but took dropped alarms from 2.8 to 3.2 s at the 99th percentile. It was not committed.

Having the gateway write the delay into receipts was dropped on paper: relays could change it, and it would need a field in every frame.

## Couriers

A fifth of broadcasts are missed, and a collision in a shared slot takes many hearers at once. So couriers are asked by unicast, which is retried. That also removed their names from the beacon.
A third first courier was tried and taken out: it got a harsh test (a tenth of relays hostile, 12% of reports lost) past 98% in 1.5 s on one seed, but four seeds gave 96 to 99%.
There a lost first round costs a round trip whatever is done, and that test's bound for sleeping radios is 3 s.

## An outage of half the storage nodes

Every other node of eight is down for five minutes, so nobody gets a receipt. The figures are seconds from the repair until a reading of the outage is acknowledged.

| | Median | 90% | 99% |
|---|---|---|---|
| Before, always on, on the old medium | 97 | 196 | 384 |
| Asleep, first version | 187 | 399 | 513 |
| … with the backlog's pace at 12 s, not 45 | 177 | 382 | 511 |
| No ordinary pleas while many neighbours plead | 84 | 173 | 364 |
| … and a pace of 20 s | 82 | 150 | 270 |

I guessed that the pace was the limit. It was the transmit budget, spent during the outage: each plea adds a 12-byte record to four reports, and I had just added a second plea to help a lone victim.
A sensor now tells the two cases apart by its neighbours' pleas.

In the long layout the drain is still slower than it was: 356 and 866 s against 307 and 725 s, and a few readings wait over 23 minutes. Relays there are near the legal limit in ordinary times.
A lower threshold for the backlog alone, and routing it round loaded relays, protected fresh readings (98.6% in time against 95.9%) but took the median to 576 s. It was not committed.

With two neighbouring nodes down, half the sensors asked the dead backup first each time, and alarms took 5.6 s at the median. Asking first the backup that answered last made that 1.9 s.
