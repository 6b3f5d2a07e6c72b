# Silence during an outage, and one alarm for it

## The problem

[Which silence is an alarm](crying-wolf.md) held that a dead node accounts for no silence, since its neighbours hear its sensors. That is true of one node in calm weather.
A cell tower takes out a run of them. With five nodes cut off for 10 minutes in a flood, 99ce283 asked 43 times for a silence alarm to be acknowledged, though no sensor had died.
The checker had no rule about silence alarms, so it passed that.

The figures here count how often an alarm's `raised` moved, with a look every 2 s. All runs are `storm` in the simulator, with 200 sensors to a subregion.

| Outage | Silence alarms, and asks, at 99ce283 | Node-down | Now |
|---|---|---|---|
| 5 of 11 nodes lose `storm-cellular` for 10 minutes; 35 minutes run | 1, 43 | 1, 8 | one alarm, 1 ask |
| 3 of 9 lose power for an hour on `satellite`; 90 minutes run | 6, 67 | 5, 6 | one alarm, 1 ask |
| Both control processes are cut off for 10 minutes; 30 minutes run | 5, 5 | 2, 4 | one alarm, 2 asks, 2 s apart |

## What was tried

**Count a missed slot only within earshot.** That means the sensor's own node has been read, or both of its neighbours have. It ended the false alarms for runs of two and three nodes in a flood of a third.
I expected that to be all. But one node without power for 30 minutes still gave 5 alarms, and a flood of nine tenths gave 4 in the eight minutes *after* three nodes came back.
Relays spend their transmit budget on the longer way round, and then on the backlog. These are the most living sensors of one subregion that were silent at once:

| Silent for at least | 78 s | 108 s | 138 s | 198 s | 318 s |
|---|--:|--:|--:|--:|--:|
| After three nodes return, flood of 0.9 | 4 | 2 | 1 | 0 | 0 |
| One node out, flood of 0.9 | 5 | 3 | 1 | 0 | 0 |
| The levee's last node out, flood of 0.33 | 36 | 18 | 9 | 2 | 0 |
| The same, flood of 0.6 | 65 | 36 | 19 | 4 | 1 |
| One node out on `satellite`, flood of 0.6 everywhere | 75 | 40 | 24 | 6 | 0 |

**Near an outage, wait for five minutes.** That is the window of the transmit budget, and the last column agrees with it. It costs a small drowned patch four minutes, but only there.
The wait lasts for as long again as the outage did, which is about what the backlog takes. It is read from the node-down episodes, so it survives a restart of the control process.

**Let a mass loss through at once.** Half a subregion drowning with its node is the breach that matters most, and must not wait. A third was the first bar, and the last row of the table passed it.
Treating the levee's ends apart did not help, since that row is not at an end. Wear takes time, though: two minutes into those outages at most 10 sensors were silent.
So the bar is a third, and two thirds once the subregion's own node has been out for two minutes.

**Where a silent sensor may be.** At first it was excused if it could have walked out of earshot at any time since it was heard. After five minutes that is anywhere in its range, so nothing beside an outage could alarm until the repair.
But a node hears the nearer half of each neighbour, so a sensor that walks towards an outage is heard until it is well inside. Only its first two missed slots count now, unless they were out of earshot.
Wear was first taken to reach one subregion from the outage. On `satellite` it raised an alarm two away, because sensors roam into the worn stretch, so it reaches two.

What a process has found to be lost stays lost, and an alarm ends only if there is no cluster even among the unheard. So an outage cannot close a real alarm.

## A detour that relays cannot carry

The bars of a third and two thirds did not hold. In the large study, 12 floods and 19 runs of weather broke a rule. Seven of those floods and three runs of weather were replayed, and in each a node at an end of the levee was out alone.
I had dismissed the ends on one row of one layout. The code also took a neighbour that does not exist for one that listens.

But the ends were only the first case. Relays shed ordinary reports on a detour before anything else, so what matters is its load. These are the most living sensors, of about 200, that were silent at once
while one node was out for 9 minutes in a flood, over 3 to 7 seeds for each row:

| The node that is out | Load | Silent for 78 s | For 318 s | The same two, with alarms carried along the levee |
|---|--:|--:|--:|--:|
| In the middle, 500 m | 0.83 | 28 | 0 | 108, 13 |
| At the end, 500 m | 1.25 | 163 | 7 | 182, 53 |
| In the middle, 1,000 m | 1.67 | 189 | 2 | 197, 136 |
| At the end, 1,000 m | 2.5 | 205 | 154 | 199, 185 |

The load is the reports that each relay beside the neighbour's node must carry, against its budget. Density cancels out, unless the two subregions differ. The 25 ms that a report is taken to cost was fitted to this table,
so that 1 and 1.5 fall between its rows. On short subregions with a small budget it errs towards waiting.

| Option | Verdict |
|---|---|
| A higher bar | No count is high enough, since every sensor can be unheard |
| No silence alarm while a subregion's own node is out | Simple, but a breach that takes the node would never raise one |
| Count a sensor only if others as far away are heard | Not built. Alarming readings pass where ordinary ones are shed, so a flood would look like a partial drowning |
| Let the load decide | Chosen. Up to 1 the bars stay. Up to 1.5, half must be silent for five minutes. Beyond that nothing counts until the repair |

The first version kept a lightly loaded detour within earshot, and trusted a third at five minutes up to a load of 2. It passed every replay. Then relays began to give way to carried alarms, as in the last column, and 5 of 7
runs in the first row alarmed. In three, a patch stayed unheard for over five minutes. In two, the bar fell to a third at the repair, before anyone could be heard again. So no subregion is within earshot without its own node,
and a detour can show only a mass silence. The cost is that a small patch that drowns there alarms five minutes after the repair.

A flood or a squall can also wear relays out with every node working, above all in long subregions and when nearly every reading is alarming. Those sensors are really unheard, and still raise the alarm.
Waiting five minutes in every flood would delay it just when a breach is likeliest.

## One node-down alarm

One outage asked again for each replica's "catching up", and each time that a node went from impaired back to down. It closed between being down and being behind, and opened anew.
Making every further cause of a node-down alarm silent broke the rule that an acknowledgement covers only what was shown. So the aftermath is marked in the event, as a sequel, and old records replay as they did.
A sequel that finds its episode closed is dropped, since two replicas end an episode a moment apart.

A node that starts has heard no sensor yet, and that passing state was the last thing recorded, so the closed alarm blamed the radio.
An impairment must now last before it replaces "down", and a closed episode gives its gravest reason.

## A clear that stays

A returning replica read a sensor's two versions before the office log that had the clear. Waiting for the office log, as was done for forks, does not cover a replica that was only cut off.
The proof now carries the time of the deed, and the replay drops one that a clear has already answered. That holds in any order of arrival.

## Another shard's alarms

A process remembered only what a client had asked it to relay. It now follows each shard's events by a cursor, and keeps them on disk.
A process's starts have random ids, so a reply cannot say which is later. The relay can: a start that had answered before a request was sent is earlier than the one that answers it.

## What the campaign's outages found

Seed 14 cut four of five nodes off while a control clock crept. The four nodes' last opinions still called the clock right, and outvoted the one that answered. A node that is down now has no say.
