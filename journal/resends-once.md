# Ending an overload: what is logged again, and what relays refuse

## The problem

After 30 s of stalled storage in a flood, parts were `unavailable` for longer than the 30 s that an overload may last. [An earlier count](short-of-cpu.md#what-stands-in-the-way) said that control read four reports for each reading.

We sorted every logged report and every charge of CPU by its cause, in virtual time. The network had 6 subregions with 95% of pressures alarming, and control had 1.2 times the CPU that the flood needs. There were three causes.

1. **The radio goes on taking frames while its node is stopped.** The node woke to every resend and every courier's report of the stall. The leader's probes had waited too, so it did not count itself cut off, and logged them all: about 5,000 reports for 1,200 readings.
2. **A repeat of an alarming reading had a batch to itself.** By the simulator's prices a batch costs control as much as some 18 reports. A deep flood makes two a second at each node, and the repeats made three or four. That is what kept a pause of control going.
3. **The simulator overcharged.** It took 10 µs for each carried digest, and a quarter of the leader's CPU went on them for 50 s. But about ten in eleven have come before, and for those control only looks in a map. They now cost 0.5 µs, and `BenchmarkARepeatedDigest` takes 0.21 to 0.26. This changes the model and not the product, so it is counted apart below. The test of the stall passes at the old price too.

## The design

- **A node that was held up for 3 s logs each reading of that time once,** for the 3 s in which it reads what has waited. It passes over a courier's report only if it has logged that reading. Another value of the slot is logged, and so is every sending of a later reading, since the detector counts those.
- **In a deep flood a repeat shares the next batch,** for 1 s at most. A pack from a backlog always does. A resend or a courier's report does only for 3 s after a batch has stood in a queue.

A node cannot check a report's tag, so a forgery can take a true report's place. What is passed over gets no answer, so its sensor keeps it and sends it again, as if the node had been off. The resends that are left out have the same witness records as the sending that is logged.

## What each part gains

These are the seconds until no part is `unavailable` and no query fails, in steps of 5 s, for one seed.

| | 30 s of stalled storage | All links cut for 60 s |
|---|--:|--:|
| Before | 55 | 45 |
| Only the simulator's price put right | 35 | 40 |
| … and each reading logged once | 15 | 40 |
| … and packs share batches | 15 | 35 |

These are four seeds of 8 subregions each, with the new price, after a pause of both replicas.

| | Paused for 20 s | For 60 s |
|---|---|---|
| Before | 10, 15, 16, 26 | 25, 31, 34, 36 |
| Packs share batches | 10, 16, 22, 26 | 21, 26, 27, 28 |
| **… and resends and couriers do while batches are slow** | **1, 2, 2, 14** | |
| … or they do for 3 s after any wait note | 2, 2, 4, 8 | 17, 25, 25, 26 |
| … or only resends do, after a wait note | 8, 8, 15, 28 | 21, 22, 25, 27 |
| … or all batches keep 1 s apart while they are slow | 2, 8, 9, 20 | 19, 21, 21, 23 |
| … or a primary does not adopt a reading that it has given a wait note | 6, 15, 16, 17 | 21, 21, 25, 26 |

One lost packet brings a wait note, so going by those changed a healthy flood on `storm-cellular`: its worst time to surface went from 2.8 to 3.2 s, in one run. Going by the queue left it as it was.

I expected most from not adopting a backup's copy, since each late reading is logged three times. It gained next to nothing, and it would let a forgery keep a true reading from its primary. The count of batches matters, and that of reports far less.

## What held the watermark back

On real processes the parts were then available within 15 s, but the watermark of a query about 40 subregions stayed 18 s old for 40 to 55 s. [The last table](flooded-shard-again.md#overloads) put that down to sensors that still resend. That was wrong.

We counted each refusal of a relay by its rule. In a flood, a relay that carries trains refuses the first sendings of ordinary readings, until a receipt comes by. One that passes nothing sees no receipt. So the less used relays went on refusing long after the repair.
A sensor that nobody has answered sends its reading only once, and its witnesses' reports fare no better. The slot is then silent for a period, and one such slot holds a whole answer's watermark.

A relay now passes an ordinary first sending unless two reports have gone by it to that primary in the last 10 s. It does so only while the primary has lately answered, if only with a note, so a long power cut is as it was.

| A relay passes ordinary first sendings | Watermark is fresh again after a cut of 60 s; 3 min | Alarming readings that come out of a long cut: near a link; far from one |
|---|--:|--:|
| Never, as before | 35; 55 s | 98.3; 97.2%, and 98.7; 96.3% |
| If no report has gone by in 10 s | 25; 50 s | 98.1; 97.3% |
| **If fewer than two have** | **15; 40 s** | **98.2; 97.0%, and 98.3; 95.8%** |
| … also to a primary that has long been silent | Not run; 25 s | 98.0; 96.4%. In a power cut 96.3; 94.1%, against 97.0; 95.2% |
| Always | 10 s; not run | 96.9; 95.1% |

The first column is one seed of 12 subregions with 50% alarming, looked at every 5 s. The second is `levee study sight --apart 20 --fault cut --share 0.5 --for 6m`, with seed 61 and in two rows 62 too. The danger alarms came at the same times in all rows.

**This is a trade.** In a deep flood, up to half a percent more of the alarming readings stay in until the repair. The last two rows would end an overload sooner, and were left because they cost more of those.
A bit in the beacon, by which relays told each other of receipts, would cost the trains nothing. It was not built: anyone can forge a beacon.

One seed in about a hundred used to call living sensors stopped, beside a detour that had failed. With this change none of 540 does. We did not trace why, so the known issue stays listed.

## Every trigger on real processes

```sh
bench/overloads/play.py levee links --watch 50       # and: control; crowd syncs site storage; each also with --backhaul storm-cellular
```

That is 20 subregions of `masking` with 50% of pressures alarming, at `eb291dae`, with stores in memory. Each replica had 0.05 or 0.06 of a core, which was 1.20 to 1.38 times the mean need of the two.
A client asks each second about the last 25 s of the whole network. It is *well* if nine parts in ten are available, and three quarters of the usual alarming rows are there within 2 to 5 s. The watermark is *fresh* if it is at most 12 s old.
Each is one run, in steps of 5 s, and the fault comes within six minutes of the flood's start. All are valid: the simulator was 11 to 15 ms behind at p99. These answers were not checked against the truth.

| Trigger | Well after: LAN | `storm-cellular` | Watermark fresh after: LAN | `storm-cellular` |
|---|--:|--:|--:|--:|
| All control is paused for 60 s | 5 s | 10 s | 25 s | **40 s** |
| All links are cut for 60 s | 10 s | 10 s | **35 s** | **50 s** |
| All storage is paused for 30 s | 5 s | 5 s | 30 s | **35 s** |
| Every sync takes 1 s more, for 30 s | At once | At once | At once | At once |
| A site is killed, and started 15 s later | 5 s | 5 s | 5 s | 5 s |
| 100 queries and 10 lists a second, for 30 s | At once | At once | At once | At once |

With 40 subregions, the stall was well after 5 s on a LAN and 10 s on `storm-cellular`, and a cut 55 s later after 15 and 10 s. The watermark took 30 and 40 s after the stall, and 45 and over 55 s after the cut.
Only the first of those four is valid. In the others the simulator was 0.13 to 0.31 s behind at p99, on two cores, though the flood itself takes a tenth of one.
We made no valid run of the earlier code in this way, so the gains above are shown only in virtual time.

## What stands in the way

**The watermark misses the 30 s.** It is the earliest of all the query's subregions, so one silent slot among 4,000 sensors holds it for up to 18 s. For a period after the repair, each sensor that was unanswered sends its ordinary reading once, past relays that are still tired.

**In virtual time, on 1.25 times the need and with faults of up to a minute, 2 overloads of 36 still fail.** Both pause all control, for 22 and 60 s. Before, 9 of 24 did, with the old price. So the campaign still draws 1.75 times the need.
Each reading of a long outage is read twice, since a receipt is for the exact bytes of one sending. To end that, a node would have to acknowledge a reading that it has logged in another sending.

**A stall of 90 s, five minutes into a 95% flood,** ends by itself, with CPU to spare. The parts are back within 15 s, but for a minute 2 to 11% of alarming readings are no rows within 5 s.
The radio has 3.3 times the flood's frames in the first 15 s, 2.1 times in the next, and 1.2 to 1.5 times for three minutes more. So a simulated field needs three times the CPU of its flood, or its own lateness keeps receipts late. That run was before the change to the relays.
