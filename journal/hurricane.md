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
| A flood of days slowed every look | Each compares its rule with every record of the open alarm, by reflection | A plain comparison | 582 to 10 ns each, which was a tenth of the run |
| The checker missed dead sensors' gaps | It passed over gaps older than its truth, but remembered the deaths | It counts them | 103 false breaches in 12 hours |

## What still misses

[At full size](hurricane-full-size.md) has the runs of 200 subregions, and [needless asks](needless-asks.md) those.

**A crowd that fills the cores.** With 30 subregions, the load and 200 queries a second on three cores, 1,588 queries were refused, and for ten seconds live nodes were taken for down. That made 0.22% of healthy parts `unavailable`.

**Disks beside a node that stays dead** grow fast, because [sealing](sealing.md) needs all three holders. With 30 sensors a subregion, `retention: 90m` and `seal_after: 5m`, and the last of nine nodes dead from minute 20 to 220:

| kB in the store of | Minute 20 | 60 | 120 | 220 | 240 |
|---|--:|--:|--:|--:|--:|
| Node 3 | 145 | 243 | 322 | 323 | 323 |
| Node 5, with one such log | 144 | 488 | 840 | 838 | 323 |
| Node 7, with three | 145 | 933 | 1,782 | 1,774 | 332 |

So it is about 110 B a reading there, it stops at the retention, and it is given back after the repair. At 70 to 110 B and 200 sensors that would be 120 to 190 MB a day, or up to 7 GB in the default 35 days.
Sealing on two holders would end it. That gives up the promise that a batch goes only once every holder has its segment, so it was not built. A node whose disk fills stops, and its own neighbours then begin to fill.

**Alarm records stay in memory for good.** Memory is level once the storm has passed, but a step higher for each storm. Recording an acknowledgement only where something waits should halve the step. It changes where confirmed records lie, so it was not tried.

**The marked lists** are right: the lost disk may have confirmed a record with the dead node alone. They end when the node is replaced.

## Wrong guesses

- I took the first real run's lack of a silence alarm, for 60 drowned sensors, for a missed breach. The load had stopped looking.
- The simulator's memory does grow through an outage, but that is its disks.
- At 12 subregions the last reboot overlapped the drowned sensors, and revived them. It now strikes the tower's other end.

## The run of three days

The first was stopped at three quarters, having slowed down. A third of its time was under `alarm.Log.stood`, which walked every record of the open alarm for each window of each look.

| Change | Share of the run |
|---|---|
| An outline of the episode, without renewals and acknowledgements | `stood` had 6.5% at two fifths of the run. Rules that end and return still add records |
| A neighbour's times are worked out once a look | That was 5.6 of those 6.5 |
| The simulated operator's list is made once a change, not every 2 s | That was 10% at two fifths, and 14% at half |

The next run slowed to a third once a node came back, with 41% of its time in judging late readings. That is only 2% of a core for each control process, but for many hours.
A backlog keeps adding to all of its periods, so the whole of it was judged anew about once a minute. These are for five subregions, flooded, three of them out for four hours:

| Change | Gain |
|---|---|
| A look reads each time once, not its whole range whenever that grows | 19% of the run to 16% there, and none in all |
| Postponed periods get one pass in five minutes, unless the backlog has settled | 471 of those looks to 384, beside 4,300 others. I had taken them for the cause |
| With that: after one whole pass, a rule whose level has been shown throughout a look's time is postponed | Late judging in the drain about 19 s to 3 s, and the run 102 s to 75 s |

The price is that growth or a new place, inside an alarmed flood of over ten minutes ago, may ask later. In 120 random backlogs, 112 asks came sooner and 33 later, by up to 354 s. The test of this found [a second flood kept waiting](bugs/second-late-flood-waits.md).

## A review of the story's checks

| Check | Finding |
|---|---|
| Marked lists are judged only for what they say | Sound. Such a list excuses no flood, which still needs an alarm in some list |
| The roll call repeats until three minutes bring nothing | Sound. An answer that hides a reading counts against it for good. It sets no deadline, but prints how long the last took |
| Asks within 1.5 s are one | Sound: it is `alarm.Gather` |
| A place that recovers and returns is new | Too lax. A flapping node passed, and so did a danger that closed and opened anew. An outage now needs a new subregion or a new fault |
| Every flood is alarmed | Too lax. A flood in whose time no list was read dropped out of the count. It is now missed |

Within a subregion the checker still goes by the alarm's own words. So it takes some returns for new places, and each return to `action` for a new level.

## Three days again

`levee sim hurricane --subregions 9 --set layout=small --set rate=0.2 --set watch=1 --set census=0.2 --for 3d` at `d3aab1f2`. Seed 64003 is the one that had [missed a flood's return](bugs/strays-hide-a-return.md).

| Seed | 64003 | 66003 |
|---|--:|--:|
| Broken promises; missed guards; missing readings | 0 | 0 |
| Time to surface with a link: p99; the worst minute | 0.57; 3.7 s | 0.56; 3.6 s |
| Asks; those for a return or in doubt | 355; 140 | 329; 113 |
| Control MB: halfway; at the end | 12.7; 23.5 | 12.7; 20.6 |

Memory grew for as long as the flood stood, and in seed 64003 stayed within 0.4 MB over the last eleven hours. The verdict compares the two halves, so it is a miss.

A third run, with seed 66014 at `865574e9`, broke no promise, held every guard and missed no reading. Time to surface was 0.56 and 3.0 s. It missed the same two verdicts: 139 of 359 asks were needless, and control memory went from 13.0 to 20.5 MB.
Twelve hours with seeds 66015, at `13ba4a67`, and 66016, at `865574e9`, missed only the asks: 18 of 76, and 17 of 78.
