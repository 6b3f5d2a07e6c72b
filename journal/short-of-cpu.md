# A simulator that runs short of CPU

## The problem

Work took no virtual time. So the campaign passed thousands of seeds while a real flooded shard collapsed, and each trial on real processes took three minutes and could not be repeated.

## The model

A scenario's `cpu` gives each process of a role a share of one core. Its work goes in jobs, on the threads that the daemon has: the readers, the timer, fresh messages, the backlog, queries and the background. Threads with jobs get equal time, and the readers four times as much. The process measures its lag and grants its grace by the daemon's own functions.

The prices are from a profile of 200 subregions at 95%, on one core of an AMD EPYC. A signature took 95 µs to check, a report's tags 4, entering a report 20, and sending a packet 14. The prices of a job, a sync, upkeep and an answer are guesses.
The simulated leader of 16 subregions at 50% needs 0.026 of a core. A real one of 40 needed 0.086, or 0.034 for 16.

**Left out:** the lock, since a job is never interrupted, and a turn takes all the messages that wait; the shedding of queries, so the load stays on; the collector; and any growth of judging with a flood's age.
Without `cpu`, the same code draws the same random numbers as before. So the overload is a separate kind of seed, and other seeds draw what they did.

An overload first simulates its flood to learn the need, so that a cheaper build is given less.

## It shows 0.6.0's collapse

0.6.0 with only this model added, on 16 subregions:

| CPU over the need | Result |
|--:|---|
| 1.25 | Two seeds of two collapsed at the flood's onset, before any fault. Receipts fell to 5 a second of 107, and every part was `unavailable` |
| 2 | Five seeds of eight had not recovered 30 s after their fault |

## What it found

Each was seen in the counts of messages and the time of each thread, with the forwarder already built.

1. **The lead went back and forth.** Leading is what makes a replica short of CPU. So the follower always looked better off, took over, and became as short. Each change dropped the fetches that were under way, and the backlog was never read. A process now remembers its *strain*, which fades by half in 22 s. A leader's lateness, silence and slow probes are excused as far as the other's strain goes. Excusing only the present lag was tried first, and the lead still changed every 5 s.
2. **A standing queue in the sockets.** With an equal share, the reader fell 1.3 s behind. Each link took that for its own queue and narrowed its window to two packets, so receipts stayed at 0 though batches were forwarded at once. The other threads now yield while the reader is behind, and receipts stayed at 85 to 140 a second in the same seed.
3. **A right clock was found fast.** After a stall of storage all reports are late. A starved process does not hold that against its clock, but it counted starved heartbeats, of which it has few. Both replicas then refused queries for 15 s. It now counts seconds.
4. **Fresh batches stayed in the backlog's line,** and orphans were fetched again: see [the forwarder](receipts-off-the-lock.md).

Two more come from reading, and were not timed alone. Few heartbeats mean few probes, and a node that has none for 3 s counts itself cut off, so each beat now probes those that are overdue. And a follower that is short of CPU waits longer before it asks its leader again for what that has yet to fetch.

## What stands in the way

The aim is to be well 30 s after a fault of up to a minute, on 1.25 times the need.

| CPU over the need | Faults of | Seeds that fail | Why |
|--:|---|---|---|
| 1.25 | 5 to 60 s | 9 of 24 | Six are still too busy to answer in 5 s, and the others fail at 1.75 too |
| 1.75 | 5 to 60 s | 4 of 24 | Each stalls all storage for over 30 s. Three also fail with a whole core |
| 1.75 | 5 to 30 s | 0 of 36 | |

**The backlog is several times the outage.** After a stall of 7.5 s, control entered 400 reports a second for 20 s, where 110 are made. Each reading is logged again for every resend, and at the backups. So catching up costs about five times the outage's readings, and a quarter to spare cannot do that in 30 s. In the seeds that were traced, the queues shrank throughout.

[A later trace](resends-once.md) found the causes of what follows, and mended most.

Seed 930299 shows that the campaign's range reaches that limit. It pauses all storage for 29.7 s, and a part is still `unavailable` 30 to 33 s later. In the 40 s after the pause, control read 24,900 reports for 6,000 new readings, and a ninth of those reports were logged at backups. The busier replica used all its share for 30 s.

**The radio is slower than control.** With a whole core, after a stall of all storage for 45 to 50 s, only 67 to 71% of alarming readings were rows within 5 s in the second half-minute. A pause of control did the same, until sensors and relays were changed for it.

So the campaign draws 1.75 times the need, and faults of up to 30 s. That is short of the aim. `margin` and `longestTrigger` in `lab/campaign/overload.go` set them.

48 ordinary seeds, with their attackers, were also run with 0.003 to 0.01 of a core for each subregion, so that the forwarder ran ahead of the ledger. None failed.

## Real processes

40 subregions of `masking` at 50%, with each replica held to 0.09 of a core. Unhindered, the busier one took 0.08 to 0.11 on a LAN and 0.10 to 0.14 on `storm-cellular`. A client asked each second about the last 25 s.
"Well" means no part `unavailable`, and three quarters of the alarming readings rows within 2 to 5 s. Each is one run, in steps of 5 s, with two networks sharing the cores of storage and the field. After the first three faults the field was up to 0.3 s behind at p99.

| Fault | Well after: LAN | `storm-cellular` |
|---|--:|--:|
| All control is paused for 60 s | 14 s | 14 s |
| All links are cut for 60 s | 10 s | 17 s |
| All storage is paused for 30 s | 20 s | 16 s |
| Every sync takes 1 s more, for 30 s | At once | At once |
| A site is killed, and started 15 s later | 5 s | 5 s |
| 100 queries and 10 lists a second, for 30 s | Well throughout | Well throughout |

After the stall of storage, alarming readings took 40 s to be as prompt as before. While the syncs were slow, up to 13% of parts said that their node was down.

That was Pebble, which makes a writer wait for two or three syncs whenever its memtable is full. A storage node does all its work in turn, so it answered no probe meanwhile. It now has the control process's queue of writes, with room for 4 MB. With 8 nodes in a 60% flood and syncs of 1 s for 200 s, the replicas gave a node up 27 times before, and never after. Parts that were `unavailable` fell from 4.3% to none, and the CPU was the same.
