# A roll call in an outage, and what a power cut can carry

## The problem

A breach shows as sensors that stop. But in an outage only alarming readings come out, so the living are as silent as the drowned.
Behind a lost tower no drowning alarmed until the repair. Behind one dead node, 80 m did not once the detour was crowded, as it is in any flood.

## Options

| Option | Verdict |
|---|---|
| A node that has power signs a summary of its cells, which trains carry | The first plan, and not built. It does nothing behind a dead node or in a power cut, so a second mechanism would have been needed. And one captured node could mute it |
| Alarm whenever a subregion cannot be heard | That is the `node-down` alarm again, for every outage |
| A sensor says that it has lost many neighbours | Not built. By calculation a third is 11 of 33, and walking alone moves that count by about 5 |
| Some sensors each send a list of their neighbours | Not built. It is 1 KB for a subregion, against 1.5 KB for all its digests in a deep flood |
| **Relays set bits in one list as it passes** | Kept. It is 37 bytes for 208 sensors, needs no node, and names who is missing |

A roll rides a train of its own, so it needed no routing. Each relay near its subregion seals it anew, and the others cannot change it. A relay refuses a roll for a subregion ahead of it, or any sensor within 30 subregions could have had honest ones seal a roll that names everybody.
A captured sensor near the place still can. So rolls only add: the alarms of [the detour](silence-in-outages.md) stand as they were, even where a roll shows them to be false.

## What went wrong

The first version alarmed within 70 s in every run. Its cost was the trouble. These are its frames for one subregion and one roll, near the only link of a power cut of 13 subregions. The least is about 60.

| Step | Frames |
|---|--:|
| One sensor in eight begins a roll, and each relay adds the pages that it has heard | Not counted. Behind one dead node it was 230 in all, where 40 would do, and two tests of delivery failed in most seeds |
| Only the three rearmost of a subregion, or of a break, begin one. They pass by their own node | 760 |
| A roll that adds under four names to those that have passed goes no further | 470 |
| Only callers begin pages | 240 |

I had expected rolls to merge as digests do. But digests die when they meet their copies, and two rolls of one page always differ in a name. Each wagon that strayed then gained a copy of every page that it passed.

False alarms had three causes:

- **Spent relays dropped rolls without a word,** above all around a node without power. They now turn the train away, and in a flood rolls may use the last fiftieth of the budget. That took them from 12 of 24 deep floods to 5. Waiting for three rolls and not two made it 3.
- **The repair.** Rolls stop when receipts return, and the log is still unread. Only the time for which rolls came with no break now counts.
- **A tired sensor left out its beacon.** It no longer does while its receipts are overdue.

## Before and after

These are the runs of `levee study drowning`, with seeds 101 to 105, which had not been seen. Each stopped 200 s after the drowning. "Before" is the same program with all of this switched off.

| Setting | 80 m or a third drowned: alarmed before, of 10 | After | Median; slowest | Alarmed with nobody dead, of 5: before; after |
|---|--:|--:|--:|--:|
| One dead node | 4 | 10 | 76; 93 s | 0; 0 |
| … in a deep flood | 1 | 10 | 86; 137 s | 1; 1 |
| A lost tower of five | 0 | 10 | 90; 104 s | 0; 0 |
| A power cut of five, in a deep flood | 0 | 10 | 82; 107 s | 0; 2 |

The 137 s misses the target of 120. In a deep flood, an alarm that was false may also have been counted as a prompt one: one came after 36 s. In those floods the relays of some length are spent, and nothing gets past them, so "unheard" is all that is known.

**The slow runs, traced.** On later builds that run takes 127 s. Of 16 more in a deep flood, with seeds 201 to 208, 13 took 48 to 102 s, and three took 202, 267 and 713 s.
All four have 15% loss and a flood of 80% or more. Before anybody drowned, the radio there had failed, and an open alarm already had nearly every sensor of that subregion as unheard. I concluded that no word of the drowning could come out. [That was wrong](singled-out.md).

## A power cut

With 13 subregions out and nine of them at 90%, a quarter of the alarming readings stayed in. I took that for the radio's limit, and counted it.

They are 31 a second, or 4.4 full frames. A frame takes 6.1 ms with its link ack, a subregion takes 19 hops, and a third more frames are sent than arrive. That is 0.69 s of each second, of the 2 s that a subregion's 200 sensors may send.
Copies and part loads make it about half. Beacons, probes and rolls take a fifth more. So **the radio carries about 45 digests a second to one link**, which is also what a train holds. Nine deep subregions are within that, and 17 are not.

The rest was waste. These are the shares that stayed in, in the simulator:

| Step | Seeds 1 and 2 |
|---|--:|
| Before | 27% in the first |
| With the roll call | 35, 27% |
| Relays soon stop calling a node that does not answer. That had cost those around it a sixth of their budget in two minutes | 27, 28% |
| … and no standbys ride after a busy train. Most were shed on the way | 10, 11% |
| … and every reading has a seat, up to 154 in a train | 12, 3% |
| … and a train prefers the less tired of tired relays, which refuse it if they have little room | 4, 4%, and 0.5% after 12 minutes |

**Seats for all were not kept.** With 17 deep subregions, nothing at all then came from the far ones, where a quarter does now. No relay can tell the two floods apart, since each sees the train only after others have shed. So news still goes first, and the other steps were kept.

With those, seeds 1 to 5 leave 11, 10, 12, 10 and 32% in, where they left 27, 25, 24, 23 and 30%. I did not trace the last. On real processes the first left 16%. **So the aim of 1% is missed.**
Each of the 13 subregions was at its true level, `action`: the nine deep ones within 70 s of their flood, and the four far ones within 130 s of theirs. Those four had 96% of their readings out.

### Where the budget goes

I had taken the 16% for the cost of giving seats only to news. So I counted each frame that the sensors of subregions 2 to 7 sent, as a share of their budget's rate, in the simulator with seed 1:

| Time since the cut | Reports | Digests | Rolls | Beacons and link acks | In all |
|---|--:|--:|--:|--:|--:|
| 15 to 45 s | 108% | 14% | 2% | 13% | 138% |
| 45 to 75 s | 22% | 44% | 3% | 8% | 77% |
| From then on | 7% | 38% | 4% | 5% | 54% |

The flood needs about half of the budget, as counted above. But in the first period no sensor can tell a wide cut from one dead node, so every reading goes through all its attempts at the backups. The budget is for five minutes, so that is still owed when the flood comes. I did not count it by relay.

| Seeds 1 to 3 | Stayed in, of the readings of minutes 3 to 5 | … of minutes 8 to 10 |
|---|--:|--:|
| As it is | 16.5, 15.2, 14.5% | 1.6, 1.1, 1.7% |
| Seats for all, where the trains have come under 13 subregions | 12.7, 13.5, 16.0%, and more of the far ones | 1.9, 1.5, 1.6% |
| As it is, but the floods come five minutes later | | 3.0, 1.9, 1.3% |

So seats are not the limit, and that option was not kept. **A cut's first five minutes lose a sixth of a deep flood's readings, and later ones 1 to 3%.** Fewer attempts at the backups should mend the first, but they are what brings readings past one dead node within 5 s, and that trade was not tried.
In those first minutes some subregions show under three quarters of a minute's readings, which the checker counts as a broken promise. On real processes 17% stayed in, and all 13 subregions were at `action`, the deep ones within 70 s and the far ones within 130 s.

Standbys are the defence against a relay that drops trains. `levee study sight --seed 7 --apart 20 --fault power-loss --attack drop-blind` saw 93 and 82% of readings before, and 92 and 82% after. Its busiest sensor now sends for 0.87% of the time, up from 0.75%.
With every link up, `storm` has the same first battery, of 494 days.

## What is left

- A roll has no places. After a minute of outage, an alarm knows only the subregion in which its sensors last reported.
- Carried bands have none either. A new boil behind a lost tower alarmed after 36 to 50 s, against 18 to 28 s with a link. But a second one in the same subregion asks only if it is a step worse.
- Where sensors are thin, nobody calls the roll.
