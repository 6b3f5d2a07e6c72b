# What a subregion costs

## The problem

A calm network took about five times the CPU and memory that it needs. The targets were 1.0 core with 300 queries a second, 0.6 with none, and 11 MB a subregion. In a flood they were 0.7 core for storage and 0.35 for each control process.
In [the surge](surge-at-full-size.md), storage machines spent as much on their packets as on all else, and saturated at a flood's onset. So what saves packets and wake-ups went first.

No function has a tenth of any process. A storage node wakes with cold caches, and takes about 60 µs each time, whatever it then does. So I counted what wakes it, in `flood` with its whole load:

| A second, for each node | |
|---|--:|
| Probes, each with its reply | 35 |
| … of which for queries about the whole shard, by subtraction | About 25 |
| Its own batches; shares for its neighbours' | 1.8; 3.6 |
| Answers to audits and challenges | 0.4 |

## The result

Release 0.6.0 and `f1d8f368` ran in turn, three times each, on a quiet machine with 32 EPYC cores. Each network had 6 of them. The table has medians and ranges. No promise broke. The guards of these runs were not read.

```sh
levee bench calm --seed 8201 --warmup 15s --for 35s   # and peak, with seed 8202
levee up calm --seed 8203 --record --for 55s          # no client: schedstat over 25 s
```

| | 0.6.0 | Now | Target |
|---|--:|--:|--:|
| Cores in `calm`, 300 queries a second | 1.81 (1.76 to 1.82) | **1.66** (1.48 to 1.71) | 1.0 |
| … with no client | 1.18 (1.16 to 1.18) | **0.98** (0.88 to 1.02) | 0.6 |
| MB for a subregion in `peak`, 80 s after the launch | 13.4 | **11.2** | 11 |
| Query wait in `calm`, ms: median; p99 | 1.9; 11.5 (10.2 to 12.0) | 2.0; 13.4 (11.2 to 15.3) | 5; 15 |

**All three are missed.** Memory also goes on growing as each store's buffers fill: after three minutes it was 12.3 MB, and 0.6.0's 15.2.

### A flooded shard

`levee bench flood --seed 7 --for 40s --set queries=light` ran once at `d62f4346`, on four cores of a busy machine, and was measured from the flood's eleventh minute. No promise broke, and every guard held.

| Cores | Measured | Target |
|---|--:|--:|
| Storage | **0.71** | 0.7 |
| The busier control process; the other | **0.43**; 0.21 | 0.35 |
| All | 1.91 | 2 |

Earlier runs had 1.0 to 1.17 for storage, but on other cores. Beside the code from before these changes, with 90 subregions and before the change of threads, storage took 15% less and control 9% less.
The two replicas average 0.32. They share out the nodes by chance at their start, which is the likely reason for the difference, and nothing evens that out. The query wait was 149 ms at p99, against a target of 50, and was not traced. Other work shared the disk.

An earlier try is void, since I ran six further networks on its cores for four minutes. The simulated field fell 9 s behind, and the network had not recovered four minutes after they had gone.
The checker then found `unavailable` parts that lacked rows which had been shown before, as it does [for a starved ledger](receipts-off-the-lock.md). I did not try whether the earlier code recovers there.

### A million sensors' density

`levee bench peak --seed 8204 --subregions 300 --rate 18 --warmup 20s --for 100s` on two cores is 960,000 sensors and 290 queries a second on 32. The two builds ran once, at the same time, on two cores each of the busy machine.

| | Cores of 2 | GB, scaled to 32 cores | Query wait: median; p99 | Result |
|---|--:|--:|--:|---|
| 0.6.0 | 1.78 | 73 | 69 ms; failed | 3% of queries were refused, and the simulator fell 0.5 s behind |
| `d62f4346` | 1.56 | 59 | 35; 303 ms | No query failed, and every guard held |

So the CPU is there for about a million. The slice has a sixteenth of the syncs, of which the whole needs 10,000 a second. It has no gateways, and its cores share their cache with other work. **The whole has not been run on one machine.**

## What each change gains by itself

Networks with and without a change ran side by side on the same four cores of a busy machine, once each. Roles that a change leaves alone differed by up to 5%, so small gains are taken relative to the sensors and radio of the same network.

| Change | In calm | In a flood |
|---|---|---|
| Wide queries leave together under load | Not used | With the whole load: datagrams 42%, storage 13 to 16%, control 8 to 13%. That run also had no tickers |
| Repeats of a probe slow down, to one in 47 ms | Not used | With storage starved of its core: datagrams 38%, and 285 nodes called down for 538. Control also had fewer threads |
| A quiet control process has one thread | Control 11 to 14%, the whole 3 to 7% | Control 10%, in a small shard |
| A pushed batch's signature is checked once | Under 2% | Storage 5%. Control under 2% by the pair, and 5% by its profile |
| The simulated radio holds ordinary frames for 0.5 s, not 0.2 | Storage 4 to 6%, and 9 to 20% of TCP's segments | Storage 2%, and 12% of the segments |
| A storage node's Pebble has no tickers | Storage 2%, and 12% of its context switches | 7% of its context switches, and no CPU that showed |
| No hash state is kept for a key | Memory 17%, CPU 1% | Not run alone |
| A radio process collects garbage at a quarter, not at double | Memory 2%, for 3% of the radio's CPU | Not run alone |
| Batches and shares have frames without CBOR | Not run alone | Storage 4%, by its profile |

### Gathering wide queries

A fixed grid saves probes, and slows every client that waits for its answer before it asks again. A control process cannot see which clients do. So it needs a sign of load that such a client cannot give.

| Design | Datagrams saved in `flood` | Verdict |
|---|--:|---|
| Wait for as many as have lately been under way together, four at most, for up to 60 ms ([the patch](cost-gathering-by-count.patch)) | 11% | Safe for any client, by its design. But each replica gets half of the load, and a sweep of 5 ms seldom overlaps the next |
| **A grid of 80 ms, once queries have come steadily for 4 s and some have overlapped** | 42% | Kept. The clock keeps replicas and shards in step, and a leader's queries join its follower's sweep |
| A grid of 8 ms for all queries | | In `calm` it saved 2 to 6% of the whole, and took the median wait from 2 to 7 ms, and the p99 to 16 |
| One of 50 ms for all | | It saved a fifth, with a median of 34 ms. With one thread too, `calm` still took 1.24 to 1.37 cores |

The price is 40 ms on average for a wide query under such load. Two to four clients that each ask again at once, and take over 30 ms a query, pass for that load too. [National queries](wide-reads.md) are gathered at any rate.
Gathering decides only when a query's probes are asked for, so the argument for `complete` is untouched. The campaign's networks are too small for it. So 12 seeds also ran with every query of two subregions gathered, and none failed.

### One signature check for four

The leader, its twin and both backups each checked every batch. [An earlier entry](sharing-batches-in-a-flood.md) declined to trust the leader, since a backup would no longer know whether a replaced key had signed.
So the frame now names the key under which its sender has checked it. A key that the receiver does not know, or knows to be replaced, is treated as before. A storage node's word is never taken, and fetched batches are still checked by all.
A control process holds the key that deletes logs, so this trusts it with nothing new.

### One thread

[It was tried before](wake-ups.md), and dropped for its p99. A process now takes all its cores once one thread is 60% busy for 0.1 s, and before long work is divided. So a process under load runs as it did.
Side by side on the quiet machine, the p99 was 10.2 to 11.1 ms with it and 10.6 to 11.3 without. In turn with 0.6.0 it was worse, as above, and on a busy machine 22 ms against 16. I take a sixth on the p99 as its price.
A burst of 128 clients on a quiet process had no refusal. A first query about two days took 176 to 265 ms, against 106 to 188 with all threads, in three tries on the busy machine. That may be a further price.

## What was dropped

| Idea | What it could gain | How I know |
|---|---|---|
| The audit rides in the batch | At most 5% of an idle network, and much less in fact | Audits at a quarter of their rate saved 4%. But the inquiry already goes with the heartbeat's probe, and the statement needs its own signature and check, or a primary could not contradict itself |
| Control tends only what has changed | Under 2% | Tending everything a third as often saved 5% of an idle control process, and 1% of the whole |
| Shares ride on probes | About 2% of flooded storage, for later receipts | Counted: it would save two of a node's 50 datagrams a second |
| A storage process does what is due without a timer (`69c73484`) | Nothing | Built and reverted. It saved two system calls a batch, and no CPU that showed |
| Fewer system calls for flash and truth | 1% of the whole | They are an eighth of a sensors process, by its profile |
| Sensors in their radio's process | 4 to 5% of the whole, in a prototype on 0.6.0 | Not built. The two could no longer fail apart, which the faults need |
| Syncs that do not wake Go's monitor thread | About a tenth of flooded storage, by its profile | Not built. Only io_uring can also write without blocking, and containers often forbid it |
| Storage collects garbage twice as often, or frees memory after its start | Under 1% of its memory | Side by side |

I had expected the audit and the tending to be the large part of the fixed cost. They are a twentieth of it.

## What stands in the way

| Role, in cores | With no client | With 300 queries a second |
|---|--:|--:|
| Sensors and radio | 0.44 | 0.43 |
| Storage | 0.28 | 0.57 |
| Control | 0.26 | 0.66 |

- **With no client,** the simulated field takes three quarters of the target by itself. It is not Levee's own work, and its profile is flat: cache misses in 40,000 sensors.
- **Queries** add 0.7 core, which is 5,300 probes a second at promise 4's two wake-ups each, and the answers. Only a wait of tens of milliseconds shares enough of them, and even that did not reach 1.0.
- **A flooded storage node** spends about 30% on syncs and the threads that they wake, and a fifth on the poller and its sockets. It is as [found before](sharing-batches-in-a-flood.md): fewer batches would make floods surface later.
- **Memory** is three fifths storage, at 6.7 MB a node. Its objects take 1.6 MB. About 2 MB are the Go runtime's own tables outside the heap, which neither the collector's nor the profiler's settings changed. A smaller program for storage alone is what is left to try.
