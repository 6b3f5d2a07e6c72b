# Riding out a hurricane

## The problem

Outages of days, poor sites, a past, attackers and crowds had each been tried alone. Nothing played them together, and no command could say whether every reading came back, memory levelled off, or an operator was pestered.

## How it is judged

| Choice | Options | Why |
|---|---|---|
| Where | A study, as `levee study days` is; **the checker** | A study runs only in virtual time. The checker sees simulations, benchmarks and recordings alike, and the real processes found what the simulator could not |
| Length | A scenario for each; times as shares; **`lasts`, which stretches** | One file, in ordinary times |
| Every reading | Keep all the truth, at over 130 B a reading; **40 B a reading, and a roll call at the end** | Three days fit. The roll call also demands a gap for each reading that a dead sensor took with it |
| Memory in virtual time | The heap; **walking each node's pointers** | After 12 hours the heap had 546 MB, most of it the simulated disks, and a control process 8 MB. A leak would not show. The walk cannot see into closures |

**The roll call was first taken once,** two minutes after the end. On real processes 7 of 93,955 readings were then missing, and 5 of 93,360 in a simulation of that size. The three that it named were behind the dead end node.
The simulation's five all came within two more minutes. So it is now repeated until three minutes bring nothing, as the campaign waits while a backlog shrinks, and it prints how many came late.

**Calls for attention within 1.5 s are one ask,** as at the webhook. One round of reminders takes a second to cross the subregions, and was sometimes counted twice.

## What it found

| Miss | Cause | Change | Gain by itself |
|---|---|---|---|
| Queries waited for the poor site, and streams kept moving | A process that reaches under half of its nodes sends clients to its replica, even one that it knows to be limping | It keeps them then | `drills/site-poor-in-outage.yaml`, one run each: wait p50 1.6 to 0.28 s, p99 2.4 to 0.47 s; 17 stream breaks to 0 |
| A flood inside an outage asked again minutes after it had been shown at `action` | The 20-second rule is met and unmet by chance, and readings with no place were covered only under a rule that was met at the ask | An ask for a share of the whole subregion covers lesser shares | 3 of 55 asks in six hours, by tracing them |
| "It now meets a graver rule", of an alarm that was at `action` already | It meant one subregion | It names that, and says when a backlog is the reason | |
| Control memory ended 11% above its first half | Alarm records: 2.3 MB in 12 hours. An acknowledgement is recorded in every subregion of its alarm, and lists eight earlier asks | One copy of each cause | At most the 0.33 MB that those strings took |
| On real processes, no alarm was seen after minute 12 | Once a site has been away beside a dead node, lists are marked until that node is back. The load threw marked lists away | A story records them, and judges what they say | |
| In the crowd, the load fell 16 s behind and took 11 GB | An outage's answers have thousands of gaps. They went through `encoding/json` twice, once on a single goroutine | The client's fast reader, gob for gaps, and a recorder for each 400 queries a second | Sent late by 0.5 s at p99, in a larger run. Not measured apart |
| A flood of days slowed every look | Each compares its rule with every record of the open alarm, by reflection | A plain comparison. The walk remains | 582 to 10 ns each, which was a tenth of the run |
| The checker missed dead sensors' gaps | It passed over gaps older than its truth, but remembered the deaths | It counts them | 103 false breaches in 12 hours |

## What still misses

**Asks.** Three runs of 12 hours asked 63, 67 and 68 times. Of those, 2, 2 and 10 were not for anything that is known to be new:

- A *return*. Where water rises or falls slowly, a 25 m strip is calm for 30 s and then meets a rule again.
- A *doubt*. Readings with no place meet a rule while some strip is not covered.

Both are [the rule](asking-again.md) erring on its safe side. A longer calm, or letting part of a subregion cover all of it, would end them, and would hide a second boil for up to `remind`. I built neither.
One subregion's backlog also asked two or three times in each run, within five minutes. I did not trace that.

**A crowd that fills the cores.** An example answer about the outage costs a control process about 5 ms, two fifths of it for carried digests. With 30 subregions, the load and 200 queries a second on three cores,
1,588 queries were refused, and within one span of ten seconds live nodes were taken for down. That made 0.22% of healthy parts `unavailable`. A profiler ran on those cores then too.

**Disks beside a node that stays dead** grew 28 times as fast as a far one's, with `seal_after: 10m`. Probably its batches are [kept whole](bearing-days.md), but I did not confirm that.

**Alarm records stay in memory for good.** Memory is level once the storm has passed, but a step higher for each storm. Recording an acknowledgement only where something waits should halve the step. It changes where confirmed records lie, so it was not tried.

**The marked lists** are right: the lost disk may have confirmed a record with the dead node alone. They end when the node is replaced.

## Wrong guesses

- I took the first real run's lack of a silence alarm, for 60 drowned sensors, for a missed breach. The load had stopped looking.
- The simulator's memory does grow through an outage, but that is its disks.
- At 12 subregions the last reboot overlapped the drowned sensors, and revived them. It now strikes the tower's other end.

## The run of three days

One run, on an early build, was stopped at about three quarters, having slowed down there. A sample had a third of its time in judging late readings, under `alarm.Log.stood`, which walks the open alarm's records. It gave no verdict.
