# Alarming readings share batches in a deep flood

## The problem

With 95% of pressures alarming, a shard's storage took 1.5 to 1.8 cores, against 0.4 when dry. The target is 0.7, with time to surface no worse at p99.

A node heard 3.2 alarming readings a second, and made 3.6 batches. Each batch is a signature, two checks of it, three syncs and about five wake-ups. One alarming reading in ten was also resent, nearly always for a receipt that was on its way, and that made two more batches.

## The options

| Option | Verdict |
|---|---|
| Fewer batches a second, at a fixed gap | Not built. The gap is added to the slowest readings too |
| Show a report at once, and store it a second later | Not built. The sensor needs a word within a second, so each reading would take a note and a receipt. That spends the radio, which is scarce, to spare a CPU that is 1% busy |
| **Each reading waits until it has a certain age** | Kept. The radio takes 0.3 s for most and 1 s for the slowest. Only the quick ones wait, so the p99 stays |
| The second backup syncs lazily | Not built. By the profile it saves a tenth, but when the first backup is dead it delays every receipt, just as the detour crowds the air |
| Syncs wait up to 0.2 s for each other | Not built. About the same saving, at the same price at all times |
| Backups trust the control center's check of a signature | Not built. It would save 7%, and lose the guard against a replaced key |

These are single runs of 5 subregions in virtual time. The sensor's patience is counted from when the receipt could be back.

| Age | Patience | Batches a second | Resends | Time to surface: median; p99 |
|--:|--:|--:|--:|--:|
| None | | 3.6 | 11% | 0.27; 1.0 s |
| 0.5 s | As it was | 2.6 | 13% | 0.50; 1.0 s |
| 0.7 s | As it was | 2.3 | 20% | 0.61; 1.0 s |
| 0.6 s | 0.3 s | 2.3 | 12% | 0.60; 1.0 s |
| 0.6 s | 0.5 s | 2.1 | 7% | 0.60; 1.0 s |
| 0.75 s | 0.3 s | 1.9 | 12% | 0.66; 1.1 s |
| 0.75 s | 0.5 s | 1.7 | 5% | 0.66; 0.98 s |

We chose 0.7 s and 0.45 s. I expected the longer patience to cost the p99 wherever over 1% of first sendings are lost, and planned a switch that turned gathering off there. It was not needed, since the air is also a tenth emptier.
In the end-to-end storm the p99 was 2.3 s with and without. With masking in every subregion it was 2.0 s both ways, and attacked readings took 1.3 s in place of 1.0 at the median, and 2.7 in place of 2.6 at p99.

On a slow link the p99 did suffer, since the slowest readings there are those that lose a packet, however soon they came. So the age is now shortened by the link's round trip.

| 6 subregions: p99; a node's MB a day | 0.6.0 | Always 0.7 s | Less the round trip |
|---|--:|--:|--:|
| `storm-cellular` | 1.2 s; 803 | 1.3 s; 651 | 1.1 s; 678 |
| `satellite` | 1.5 s; 773 | 1.7 s; 652 | 1.5 s; 754 |

The median is the price. It is paid only from 1.5 alarming readings a second, so `peak` does not pay it. A sensor goes by its neighbours' share, so among few sensors it is patient although its node does not gather.

## The result, and what stands in the way

Two networks of 40 subregions ran side by side on four cores of a busy machine, with stores on ext4. CPU is from `schedstat` over 20 s, ten minutes into the flood, scaled to 200 subregions.

| | Storage's cores | Context switches a second, for each node | Syncs a second | kB written a second |
|---|--:|--:|--:|--:|
| 0.6.0 | 1.51 | 126 | 10 | 97 |
| Now | 1.01 | 82 | 5.7 | 45 |

**That misses 0.7.** No function has a tenth of what is left, by `perf`:

| Share | |
|--:|---|
| 16% | Writing and syncing the log |
| 14% | The Go runtime's monitor thread and its hand-overs, which each blocking sync sets off |
| 25% | Taking packets, of which 7% checks signatures and 4% writes copies |
| 11% | Timers, with signing and writing the node's own batches |
| 10% | The simulated radio's socket |
| 17% | The scheduler and its poller |

Dry storage takes 0.4 cores, and each further batch about 2 ms over its three holders. So 0.7 cores allow about one batch a second, for which I estimate a p99 of 1.3 s.
The last three options above would together give about 0.8, by the same estimate.
