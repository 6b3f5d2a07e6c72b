# The hurricane at full size

## The problem

[The hurricane](hurricane.md) had run on real processes with at most 30 subregions. The first two runs here had 200, on 24 or 25 cores of a machine whose load from other work was 100 to 200, with stores in memory.
The first had no priority over that work and the second had, so the difference between them is not the changes' alone.

## The first run collapsed

From minute 4 both control processes took healthy nodes for down, and they had not recovered 14 minutes after the end. They used four cores each even with no load. Up to 5 MB of datagrams lay unread.
No answer was wrongly `complete`, and every flood was alarmed, the slowest after 628 s. 197,935 readings had yet to come in when it was stopped.

| Cause, by `perf` | Share | Change |
|---|---|---|
| The memory limit was a quarter above the live heap, but also counts holes and the runtime's tables. Collections ran back to back, about ten a second | 55 to 85% of a control process | The limit is all that no collection frees, and one and a half times the live heap |
| Silent slots were counted for each standing rule, each second, even where they decided nothing | 17% of the lock | Once a look, and only with a clear view |
| Pages that an outage never wrote were sought on the disk | 11% of a core, mostly under the lock | The list of pages is asked first |
| Each subregion listed its neighbours' silent sensors too | 7% of the lock | Only if its own make no cluster |

Their gains were not measured apart. An outage's answers also became cheaper before the second run.

## The second run

`levee bench hurricane --seed 64002`, at `ee30eef4`. A control process took 0.5 to 2 cores through the outage, and 3.9 in the crowd. Its memory reached 1.8 GB while it read the past.

| Minutes | Time to surface with a link, p99 of the worst minute | Query wait, p99 |
|---|--:|--:|
| 2 to 9: the flood, the tower and the poor site | 1.6 s | 1.6 s |
| 10 to 13: the crowd, and the site's repair and loss | **21.5 s** | **never** |
| 14 to 19: the repair | 1.3 s | 1.0 s |

No answer was wrongly `complete`, all 160 floods were alarmed, and nobody was accused. What missed:

- **The crowd.** A quarter of all the run's queries failed, three quarters of those unsent: the load itself took 7 cores and 15 GB. 10% of healthy parts were `unavailable`, mostly with their logs unread, and that broke the rule that others answer for a poor site 64,587 times.
- **A site that mends as the crowd leaves.** It had four minutes to catch up, gave nodes up 858 times in a minute, and its replica fell behind for ten seconds. In the simulator, where work takes no time, such a return takes 6 s.
- **Six readings of 1,583,524** had not come seven minutes after the end. The three that are named had no receipt, and were of a living sensor behind the dead end node. Its packs can be ten minutes apart, and the roll call stops after three quiet ones. Nobody saw them come: see [the stragglers](#the-stragglers).
- **Five more guards,** among them delivery by the watermark at 94.3%. Inside the outage, time to surface was 77 s at the median.
- **Drowned sensors** outside the outage were alarmed after four minutes, and 30 of 142 asks were needless.

Just after the crowd the lock was held 54% of the time. Two of its users were then cut, and have not been run at this size: each `unavailable` answer had all nodes' states made anew if they were 20 ms old, which was 7%, and a late look took the lock for each window.
Carried digests are still a fifth of a control process in the crowd.

## The stragglers

Can a reading be starved for ever behind a dead end node? With only that node dead, none was: the slowest took 33 minutes. With a second one dead it could be, in [two ways](bugs/backlog-from-next-door.md), of which one is still open.

The three named readings were taken in subregion 198, whose node lived, by a sensor from 199, whose node was dead.

The simulator ran this, and a throwaway test asked once a minute for all 19,200 readings of the first 12 minutes, until each had been a row. So delays are up to a minute too long.

```yaml
extends: storm
layout: {subregions: 4}
queries: {rate: 0, watch: 0, census: 0}
deployment: {replicas: 1, backhaul: storm-cellular}
values: {floods: [{subregions: 1-3, at: 2m, rise: 30s, for: 7m, share: 0.33}]}
faults:
  - {what: power-loss, who: storage 3, at: 1m}
  - {what: cut, who: storage 0-2, from: backhaul, at: 3m, for: 3m}
  - {what: restart, who: subregion 2-3, at: 5m}
  - {what: restart, who: subregion 3, at: 8m}
```

| Faults | Code | Seeds | Never came | Each seed's longest delay, in minutes |
|---|---|---|--:|---|
| As above | Before `679854d2` | 101-104 | 0 | 22, 19, 29, 30 |
| As above | `679854d2` | 101-112 | 0 | 19, 20, 21, 19 on those four; 19 to 29 on all |
| Node 3 is cut off too, and dies at 5m50s with what it has noted | `679854d2` | 301-308 | 0 | 26 to **33** |
| As above, and node 1 dies for good at 6m | Before | 201 | 0 | **276**; about four hours for an alarming reading |
| The same | `679854d2` | 201 | 0 | **276** for one ordinary reading; the rest were in by minute 82 |

**Shown.**

- With one node dead, all 384,000 readings of the 20 runs at `679854d2` came. In the first scenario the last were nearly always of the same kind as those named: taken next door, by a sensor that was now behind the dead node.
- The roll call gives up too soon. Seven minutes after the last reading, each of those runs still lacked 5 to 214. In five of them, three or more minutes in a row brought none, and once eight. So its "missing" can mean late, where there was no receipt. It is unchanged.

**Not shown.**

- That the six would have come. The run's stores are gone, three were never named, and nobody knows where the sensor went.
- Any bound. These runs had one short flood and one short outage, and sensors that keep walking. A flood that never leaves, a backlog of hours and real processes were not tried, and newest-first order may yet starve a reading there.
- That the fix shortens the delay with one node dead. Four seeds are too few.

## The third run, on ten cores

`levee bench hurricane --for 20m --seed 65002`, at `25d72119`. Everything shared ten cores, which had no other work. It failed where the second had.

| Minutes | Time to surface with a link, p99 of the worst minute | Query wait, p99 |
|---|--:|--:|
| 2 to 9 | 1.4 s | 1.0 s |
| 10 to 12 | **25.0 s** | **never** |
| 13 to 19 | 1.2 s | 0.9 s |

Every reading of a surviving sensor came, the last 40 up to 7 minutes after the roll call began. All 160 floods were alarmed, and no answer was wrongly `complete`.
But 6.4% of healthy parts were `unavailable`, five guards missed, and 37 of 207 asks were needless. Promises broke 38,063 times: one stream's label was 2.9 s old, one alarm named sound nodes, and the rest were the rule that others answer for a poor site.

Ten seconds into the crowd the cores were 95% busy. The load had 4.9 of them and 7 GB, and the sound control process 1.3. So this run cannot tell the system's faults from the machine's.

### The same in four minutes

`levee bench short.yaml --warmup 5s --for 225s --seed 65003`, at the same commit, with the load on three cores and the network on seven others:

```yaml
extends: storm
deployment:
  backhaul: storm-cellular
  sites: {between: {round_trip: 40ms}}
values:
  floods:
    - {subregions: 40-199, at: 1s, rise: 10s, for: 7m, share: 0.33}
faults:
  - {what: cut, who: storage 67-126, from: backhaul, at: 35s, for: 10m}
  - {what: degrade, who: site 0, round_trip: 600ms, loss: 0.01, mbits: 0.512, at: 45s, for: 135s}
queries:
  crowds:
    - {at: 2m, for: 1m, times: 10}
```

Before the crowd, the sound process gave 300 answers a second on 1.2 cores, and its lock was held 30% of the time. From the crowd's first seconds to the end, 75 s after it had left, that process never gave `/metrics` within 3 s. 32% of healthy parts were `unavailable`.
After the repair the replicas took turns at calling themselves limping, as in the third run. The simulated field was 2.4 s behind at p99, so seven cores were too few as well.

One more rule broke, 59,261 times: a minute after the repair, `unavailable` parts still lacked acknowledged readings. The three that are named were taken in the two seconds after the site turned narrow, and earlier answers had returned them.
That fits a mended replica that had yet to read them. The run ended before it caught up, so this was not shown.

## Wrong guesses

- I expected the crowd to need 15 to 25 cores of control. Nobody knows yet, since the load gave out first.
- I put the stragglers down to packs that are ten minutes apart. A sensor that some node answers sends them about 80 s apart at most.

## On 28 cores

Seed 65012, at `6f922075`, failed in the crowd too, with the load on ten cores of its own. So a want of cores is not the whole cause.
Promises broke 18,548 times, 4.1% of healthy parts were `unavailable`, and time to surface reached 17.1 s. No reading was missing, and all 160 floods alarmed.

### Where its time went

These are of the sound control process, by `/metrics` every 6 to 8 s. For 50 s of the crowd that gave no reply within 3 s, so the second column has three samples.

| | Before the crowd | In it |
|---|--:|--:|
| Answers a second | 300 | 1,100 to 1,450, of 3,000 due |
| Cores | 2.1 | 6 to 8 |
| Share of the time that the lock was held; for batches | 35%; 7% | 58 to 76%; 25 to 31% |
| Allocated, MB a second | 330 | 870 to 1,280 |
| The load's cores, of ten | 2.0 | 9.6 |

The network's 18 cores were a quarter to a third idle, and the shedder was off in all three samples. Yet logs went unread from 27 s into the crowd.
The shedder goes by the process's lag, so it may not see a process that has cores to spare and a slow lock. That is a guess. Shedding by unread logs has not been tried.

By `perf`, 30% of the process was the garbage collector and 21% carried digests. `eachCarriedNear` walks a subregion's digests again for each part near it.
The load filled its own cores, and sent 9.8 s late at p99. So some of the 79,659 failed queries, and some of the time to surface, are its own.

When the narrow site mended, its process gave nodes up 421 times in a minute, and the sound one's lock was held throughout one sample.

### The tower's repair

The whole run was moved to ten cores a minute before this. Recovery then took 68 s at the median and 117 s at worst, and time to surface was 14 s for two minutes. Each replica gave nodes up about 300 times.
In the third run, also on ten cores, recovery took 13 and 25 s. Whether the move, other work on the machine or a change of code made the difference is not known.

## Keeping a crowd from the readings

The gate gave queries three quarters of the cores, and that was meant to be enough. They had two other ways to starve the readings.

1. **The ledger's lock.** Each batch waits for the slowest reader, and has the process's lock meanwhile. A batch's turn went from 0.2 ms to between 1.5 and 2.5 ms. No limit on cores bounds that.
2. **The shedder's sample** is a ring that takes one turn at the lock. It does not queue behind the datagrams, which one goroutine reads. So it let 600 to 1,300 queries a second through while `/metrics` waited 6 s for its probes.

| Change | Its own gain |
|---|---|
| What a part shows of a page of carried digests is kept, and a neighbour's are tried only against a page that exists | `BenchmarkAnswer/carried_flood`, three times in turn on busy cores: 21 to 32 ms became 7.0 to 8.5, and 21,826 allocations 758. `outage`, which has few digests, showed nothing |
| A danger's peak is found without copying its window | Such copies and their counts were a quarter of all allocation, and about half of those were for peaks. Not timed apart |
| The writer's wait is measured, and the gate gives out no core while that is over a quarter of the time. A reader of several parts lets go when the writer waits | Not measured apart. The wait was 7% in the full-size crowd, and at most 26% on starved cores |
| An eighth of the time for which datagrams have lain unread counts as lag | Rows 4 and 5 below |
| A stream's rounds have their own line at the shedder | Not measured apart |
| A process that catches up after a cut marks its `unavailable` answers and refuses a crowd, while a replica is ready | Not shown: see below |

These are single runs of [the four minutes](#the-same-in-four-minutes), with the load and the network on the same eight cores. Other work took a varying part of those, so only large differences mean anything. The load became cheaper after the first.

| | Subregions | Code | Answers a second in the crowd | Breaches | Healthy parts `unavailable` | Time to surface, p99 | Simulator's lag, p99 |
|---|--:|---|--:|--:|--:|--:|--:|
| 1 | 80 | Before | 280 to 390 | 0 | 1.0% | 4.0 s | 695 ms |
| 2 | 80 | `a59565db` | 3,000, on 2.3 cores | 0 | 1.5% | 2.1 s | 51 ms |
| 3 | 200 | `a59565db` | 2,700 to 3,000, on 2.5 cores | 0 | 8.5% | 11.1 s | 453 ms |
| 4 | 200 | And the last change above | 600 to 1,300 | **30,070** | 27% | 22.0 s | 2,575 ms |
| 5 | 200 | And unread datagrams count | 140 to 340 | 0 | 6.5% | 4.6 s | 775 ms |

In rows 2 and 5 the sound process had all its linked nodes up in every sample, and in row 3 until the narrow site mended. **So the guard is still missed where a site mends inside a crowd on full cores.**

### The mended site

- One refusal sent the Go client to the mended process. Its `unavailable` answers were unmarked once half its nodes were up, so the client took them and stayed. They are now marked. But a client that the sound replica refuses still keeps a marked answer, as better than none.
- It gave up 129 and then all 140 of its nodes within a second, and had them back 4 s later. That is one queue, not 140 links: four more fetches went to its leader each beat, ahead of the replies to its probes. Since `87991af6` they keep their turns while the leader's words are queued. **That was found by reading, and has a test but no measurement.**
- I first let `/readyz` wait for as long. A review found that a proxy would then have no server, if both replicas had been cut off.

### Limits and wrong guesses

- I expected the lock's share to be the whole cure. Row 4 kept to it, and collapsed.
- The kept lists first used a locator that a trend's builder lacks, so trends and `/metrics` panicked. The test had supplied one. A run on real processes found it.
- Those on duty wait for a crowd's debt once a single read holds the writer up for over 25 ms. Queries also pay for background reads that overlap their turns.
- An answer of over 2 MB still makes a whole gap of each silence before it is encoded. In the full-size crowd those answers were a fifth of the process, and the collector another fifth.

## The fifth run

This is `b88a1ca2`, with the network on 18 cores and the load on 8, by `/metrics` and the logs.

| | On 28 cores, at `6f922075` | `b88a1ca2` |
|---|--:|--:|
| Answers a second in the crowd; the sound process's cores | 1,100 to 1,450; 6 to 8 | 3,000; 8.4 to 8.8 |
| Share of the time that its lock was held; for batches | 58 to 76%; 25 to 31% | 52 to 56%; 10 to 12% |
| `/metrics` in the crowd | No reply in 3 s | 0.5 s |
| The load's cores | 9.6 | 3.8 |
| Nodes that the mended site gave up | 421 | 19 |
| Nodes that each replica gave up at the tower's repair | About 300 | 0 |

The sound process refused about 1,400 of the crowd's 180,000 queries. At the tower's repair both replicas shed for a few seconds, and refused about 270 requests each, at the usual load. That is probably the price of counting unread datagrams.

| The verdict, with seed 66012 | At `6f922075` | `b88a1ca2` |
|---|--:|--:|
| Broken promises | 18,548 | 0, in 543,755 answers |
| Time to surface with a link: p99; the worst minute | 14; 17 s | 1.3; 2.1 s |
| Failed queries | 79,659 | 217 |
| Recovery after a repair: median; worst | 68; 117 s | 12; 25 s |
| Readings missing; floods alarmed | 0; 160 | 0; 160 |
| Needless asks | 32 of 215 | 13 of 174 |
| Healthy parts `unavailable` | 4.1% | 0.26% |

**Five of seven guards missed, and so did the simulator's lag.** The other four were 98.1% delivered by the watermark, 97.4% with two witnesses, 91.3% `complete`, and 16.6% of natural losses undetermined.

The whole virtual machine stood still for 37 s near the end: a sampler on other cores missed the same 37 s, and an unrelated network timed out then. It did so twice more in the roll call, for 21 and 12 s.
Readings of 19 of those 37 s are late by that alone, which is 1.6% of all, against the 1.9% that were. The mended site's 19 nodes account for some `unavailable` parts. The shares were not told apart.

## The sixth run

This is `29bbd5bc` with seed 66013, the network on 19 cores and the load on 8. A sampler saw the machine stand still at no time. The code, the seed and the host all differ from the fifth run's, so the gain has no one cause.

| Verdict | |
|---|--:|
| Broken promises | 0, in 539,311 answers |
| Guards that hold | 7 of 7 |
| Delivered by the watermark; healthy parts `unavailable` | 99.95%; 0.0008% |
| Time to surface with a link: p99; the worst minute | 1.2; 1.5 s |
| The same where the node was down: median; p99 | 62; 489 s |
| Recovery after a repair: median; worst | 11; 15 s |
| Readings missing; gone with 720 dead sensors | 0; 659 of 1,583,554 |
| Floods alarmed; the slowest | 160 of 160; 109 s |
| Cores: the network's mean; the load's | 4.2; 0.5 |

Two things missed. The radio simulator was short of CPU for 9 s, which its own guard does not allow, though its lag was 20 ms at p99. And 10 of 181 asks were needless: 7 for readings with no place, 2 for nothing new just after the leader's site turned poor, and 1 return.
Seven alarming readings from beside a dead node never surfaced. No surviving sensor's reading was missing, so they should be among the 659, but I did not look them up.
