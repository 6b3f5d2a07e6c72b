# Background work, and the one lock

## The problem

A probe and its reply need the control process's lock. Judging late readings, sealing, checkpoints and every write to the store ran under it, and nothing showed for how long. So the lock first got a histogram of its turns, by cause. `bench/lock/run LEVEE` prints it for a flood, an outage of 30 nodes, its backlog, syncs of 200 ms, and syncs of 10 s.

With timers around each part, 80 subregions and an outage of four minutes, the longest turns were in these buckets:

| Cause | Flood | Backlog | Frozen disk |
|---|---|---|---|
| Judging late readings | 10 ms | 1 s, and 18 s of the 100 | 250 ms |
| Sealing | 1 ms | 250 ms | 1 ms |
| Checkpoint | 10 ms, and 50 ms with 200 subregions | 250 ms | 10 s |
| Entering batches | 10 ms | 100 ms | about 10 s |
| The rest of the heartbeat | 20 ms | 1 s, and 48 s of the 100 | 1 s |

**From the outage on, the machine was out of CPU in every run here.** All processes and the load shared three cores, at times with other work. A turn includes the time for which its holder was not scheduled, which in one profile was about three quarters. Each figure is from one run.

## What was done

| Change | Its own evidence |
|---|---|
| Rules are tried on late readings without the lock | `BenchmarkJudging` took 39 ms for ten minutes of a flood, nearly all in `Spells` and `Uncovered`, which are what moved |
| One queue for judging, sealing, the detector and checkpoints. It rests twice as long as a step held the lock | `budget`'s tests. Three campaign seeds took 36.7 s of CPU before and 36.8 s after |
| A checkpoint encodes a few subregions a step, and then writes all at once | Its longest turn in the flood was under 2 ms with 60 subregions. It had been 5 to 10 ms with 80 |
| Segments are compressed and signed without the lock | Not measured by itself |
| The store queues its writes in memory | With syncs of 10 s, batches held the lock for 20.4 s of 25 before, and 2.8 s after |
| The roster is sorted at most once a heartbeat for the silence alarms, not for each subregion | It had been 23% of a profile of a process with a doubtful clock |

Together, with 60 subregions and 300 queries a second, one run after the other:

| Phase | Seconds waited for the lock, before | After | Longest turn, before | After |
|---|---|---|---|---|
| Flood | 1.14 | 0.36 | 20 ms | 10 ms |
| Outage | 982 | 63 | 250 ms | 250 ms |
| Backlog | 9,050 | 309 | over 1 s | 1 s |
| Slow disk | 467 | 188 | 1 s | 250 ms |
| Frozen disk | 19,982 | 138 | over 1 s | 250 ms |

The later binary also had a few other changes of that hour. **The queries fared no better in that run**: 55,972 of 107,298 failed before, and 55,019 after. With 40 subregions and 10 queries a second, and both networks on the three cores at once, 934 of 5,923 failed before and 93 after.

## Options that were not built

- **Only a budget for judging.** One look is 39 ms, so probes would still wait that long, and a third of the time would judge more slowly than before.
- **Coroutines**, so that a long function could yield anywhere. The simulator drops a killed process without a word, and each would leak a goroutine with its ledger.
- **Counting a step's cost** instead of timing it. A count does not grow on a slow machine. In virtual time a step takes none, and the rest is 1 ms.

## What keeps it sound

- While a look is under way, its periods are on the `Partial` docket. So a restart judges them again, and a segment that is sealed meanwhile passes on the duty.
- A finding is recorded only if the alarms are still those that it was tried against. Otherwise it is tried again, and in the end under the lock.
- A sync and a snapshot wait for the queue of writes, so nothing is confirmed sooner than before.
- The simulator lets 5 ms pass before it does the work that needs no lock, so messages and faults fall inside it.

## Wrong guesses, and what is left

At first an overdue background step took the heartbeat's place in a tick. A test with a racing clock then raised an alarm after 14 s instead of 7. The step now follows the heartbeat.

I took late judging for the main cost. In a flooded outage the largest is now judging the *present*, once a second for each subregion, which stays under the lock. Half of that was `SilentSlots`, placing silent sensors. Sealing after two minutes, as this scenario does, probably makes it worse than the default would. Drafting and adopting a segment are also still single steps under the lock, and were not measured at an hour's size.
