# Hearing a whole subregion through one backup

## The problem

With the first node dead, half of its subregion's readings never arrived, though both backups were up. Two dead neighbours did the same. A node in the middle was fine, except in a flood.

The 15 relays in a hop's width of a backup can pass about 250 reports a period. Their own subregion brings 100 from that side. Half of a dead neighbour's makes 200, and all of it 300. Each report that is shed is then tried three more times.

The figures are the dead subregions' readings that were rows within 5 minutes, 10 to 20 minutes into the outage. Each is one run of `storm` with six subregions of the default size, so differences of a point or two mean nothing.

| Step | Node 0 dead | 2 and 3 | 1 and 2 | 0 and 1 |
|---|--:|--:|--:|--:|
| Release 0.4.0 | 54% | 54, 42% | 2, 43% | |
| Packs, by themselves | 68% | 49, 50% | 2, 59% | 6, 64% |
| Gather four readings, at an end or over a subregion's length from the backup | 100% | 81, 91% | 26, 64% | 4, 72% |
| The nearer half gathers too, once it relays answers for the further half | | 97, 97% | 24, 81% | 24, 94% |
| A node with no backup notes its own readings too; light trains close no detour | | 99, 98% | 81, 98% | 39, 88% |
| One try a period, and no probe of the primary while gathering | | 99.3, 99.7% | 93, 99.6% | 87, 95% |
| Backlogs avoid the other dead node; probes begin afresh in a new subregion | 100% | 100, 100% | 98, 100% | 87, 97% |

I had expected packs to be enough, since a reading that is shed rides with the next. But they add no room, and the same far sensors are shed each time.

With everything else in place and no gathering, node 0 gives 99.6% and nodes 2 and 3 give 96%, with the busiest relay at 0.8% of its time in place of 0.6%.

Not probing the primary was half undone. After a repair, sensors went on gathering for up to 90 s, and a run with 15 minutes of outage in 25 had only 99.2% delivered by the watermark. With the probe it has 100%.
In a flood the probe took nodes 2 and 3 from 99.5% to 97.4%, so there a sensor goes by the receipts that it relays.

At first a primary that had missed two readings counted as dead. On long, poor paths with no fault, that cost up to a point of delivery by the watermark, in two seeds of ten. With four it costs nothing.

## Who gathers

| Option | Verdict |
|---|---|
| Everybody on any detour | Simplest, and not built. Behind one dead node in the middle, 99.9% are rows by the watermark today, and the silence alarm relies on that |
| Whoever loses readings | Not built. It settles where the loss is, which is a detour that stays full, and a storm's own loss looks the same |
| **Whoever the plan says is on a crowded detour** | Kept. The plan gives the load once a sensor knows whether the other backup is dead |

A sensor in the nearer half never tries the other backup, so it learns of the second dead node from the answers that it relays. At first one answer from the further backup was enough, and with a single dead node
the rows by the watermark fell to 99.2%. It now takes two in a row, and relays count only reports whose sender chose that way first.

## The node beside an end has no backup

Node 0 is backed up by 1 and 2. With those dead it confirmed nothing, so it answered nobody, and relays took the way to it for closed. It is the only way in for subregion 1 too.
It now gives custody notes once a batch is on its own disk. A link that is cut only on the way out must not do that, so it takes a probe that names a new version of its holdings.

Its note to its own sensors has a tag of its own. The note of a cut-off primary would have made trains pass by the only link on that side.

## Floods

With a third of the pressure readings alarming, on `cellular`:

| Step | Node 0 dead | Node 2 | 2 and 3 | 1 and 2 |
|---|--:|--:|--:|--:|
| Release 0.4.0 | | 74% | | |
| As above | 86% | 99% | 57, 65% | 0, 22% |
| A flood makes any detour crowded; alarming readings there get few tries, no couriers, and their trains at once | 99.95% | 100% | 97, 99% | 19, 48% |
| Repeats are shed before a detour's probes; a sensor about to leave sends what it has | 99.9% | | 98, 99% | 88, 97% |
| One try for an alarming reading too; a lone primary's sensors seldom probe the backups | 99.95% | | 99.2, 99.6% | 98, 98% |

The third row was a trap of my own making. Unanswered sensors repeated their digests, the repeats kept relays above the level at which a detour gives way to trains, and so the sensors stayed unanswered.

`levee study days dead-end dead-one dead-two --backhaul cellular --for 1h --seed 906` has a flood from the outage's first minute, and gives 99.4%, 99.9% and 97.1%. Over 12 hours, at slightly earlier commits, the first and the last gave 99.8% and 99.1%.

## What is left

With the two outermost nodes dead, the way is 1,250 m and the load twice the budget. Packs of six, retries in every other period, paths that live for 20 s, and never taking that way for closed gave 70 to 95% for the outer subregion, alone or together. None was kept. `TestKnownIssueTheTwoOutermostNodesDeadLeaveReadingsLate` shows it.
The relays' pace for resends is the limit. At a growth's border a live node stands next door, but older sensors have no key for its notes.

With two dead nodes, the readings of the first five minutes reach only 97 to 98%, and less in a flood, while relays recover from everybody's first tries.

A sensor that drowns takes up to three gathered readings with it. None of them is alarming.

## Sooner, and three at a time

With the end node dead, up to a tenth of its readings were no rows after one to four minutes. Gathering four explains 4 points. The rest was the first two minutes: until sensors gather, relays beside the backup spend their budget twice as fast as it comes, and then refuse packs.

| Readings missing of about 600, in four seeds | |
|---|---|
| As it was | 21, 22, 30, 61 |
| One missed reading is enough, if the neighbours plead too | 20, 24, 26, 38 |
| Two are | 17, 28, 33, 59 |
| Packs of three, by themselves | 3, 4, 12, 88 |
| **The first and the last together** | **2, 6, 8, 10** |

On real processes 22 of 616 were missing.

`levee study days dead-end dead-two --for 25m --backhaul cellular --seed 77` then had 99.4 and 96.3% of readings as rows within five minutes, against 98.2 and 95.5%.
