# A poor replica is no worse than a dead one

## The problem

With machines in network namespaces, and the leader's site put behind a 600 ms link, the sound site answered `unavailable` 55 to 99% of the time. Losing that site altogether did no harm.
Once scenarios had sites, the same showed in virtual time (8 subregions: half of all healthy parts `unavailable`). At full size on 4 cores, a site of 2 Mbit/s made it 60%, 33 of 245 alarming readings never surfaced, and 20 `node-down` alarms opened.

There were three causes. A process followed the first peer whose word kept coming, however late. Of two leaders the lower number won, so the poor one took back each node that it had lost. And a storage node had one window for all its sessions, so the poor site set the pace for the sound one.

## What was tried

Each step is on top of the one before: `drills/site-narrow.yaml` in `levee sim`, with 8 flooded subregions, 0.1 Mbit/s and one seed.

| Step | The sound site | Time to surface, p99 | A node sends, MB a day (usually 202) |
|---|---|---|---|
| A late peer counts as dead, and the replica with the worse links stands back | Almost always `unavailable` | 33.8 s | 255 |
| … a window for every session (committed, then removed) | Available | 0.9 s | 295 |
| … no batches for a peer that is 1.5 s behind | Available | 1.0 s | 242 |
| … instead, a window of its own only for a session that is 400 ms farther (kept) | Available | 0.9 s | 297 |
| … a poor process stands by for the nodes that it has lost (kept) | Available | 0.9 s | 269 |

The first step alone was enough for a slow site and for a lossy one: p99 1.0 s, against 0.9 s with no fault.

A window for every session is simpler, and cheaper here. I gave it up by reasoning and not by measurement: with eight replicas fetching, [classes were once inverted](relayed-link.md) when sessions did not share a queue, and eight least windows are 600 ms at 256 kbit/s.

**Why two measurements.** A late word does not say whose fault it is: both ends see the same. If both then lead, every storage link carries twice the bytes, and the poor site floods its own link. So replicas compare their own links, by the mean time of probes to the same 20 nodes, with a lost one counting as a second. One figure then covers delay, loss and a starved CPU, and dead nodes cancel out.
Racing both paths all the time was not built. By my estimate it would cost a small network 15 MB a day for each node and replica.

## At full size

`levee bench drills/site-NAME.yaml`, on 4 shared cores, for 80 s to 2 minutes, once each. The Go client asks both sites. Bytes are the mean of all nodes, once the change is over.

| Site 0 is | Healthy parts `unavailable` | Time to surface, p99 | A link's MB a day, about |
|---|---|---|---|
| Sound | 0 | 0.96 s | 290 |
| Slow | 0 | 1.0 s | 290 |
| Narrow | 0.026% | 0.96 s | 325 |
| Lossy | 0.006% | 0.92 s | 295 |
| Starved | 0 | 1.0 s | 300 |

The narrow and the lossy run still broke the checker's rule, which counts seconds with any such part. In the first, the sound site stood by for one node for 7 s; now only a process that has lost most nodes does. The starved process raised three false silence alarms; now it leaves those to its replica. Neither change was run again at full size, and the lossy run's 25 parts were not traced.

## Wrong guesses

- I let a site count as poor until its mean had recovered, about half a minute. If the other site failed in that time, the mended one followed it. Three even rounds now end it.
- At full size the sound site had parts "catching up after a restart" with no restart: 27 of 529,499 beside a narrow site and 45 of 525,928 beside a lossy one. The poor process took its own lag for a backlog, and asked nodes for new chains.
- Two campaign seeds seemed to show a replica that never recovered. The simulator's handshake had begun a second call when a packet came late.

## What is left

- For its first second or two, a poor site can give `unavailable` answers that bear no mark.
- A site that has just mended can go on limping for 10 s if the other then turns poor.

## What later testing changed

| Fault | Change | Before | After |
|---|---|---|---|
| A link took a longer round trip for a queue, for up to four minutes | While the window is at its least, the empty link's delay is remembered for only 3 s | 3 KB/s, 30 s after 600 ms were added | 54 KB/s |
| A lossy site narrowed the window that it shared with the sound one | A session that loses 8 in 100 more than another has its own | 422 of 500 batches of 6 KB in time | 500 |
| A limping process that had been stranded gave `complete` answers the status 503 | Only `unavailable` ones get it | 98 breaches in one run of alternating faults | 0 in two |
| The client held a limping server's whole answer while it waited for the other. And one short slow answer made it take any trickle for usual | It takes that answer, and forgets the usual pace slowly. These were not timed apart | Worst wait 4.2 s in that run | 1.7 s and 2.6 s |
| A lossy site learnt its standing only from its replica's measurement, which took up to 9.5 s to come. Clients kept its `unavailable` answers | It marks those once its own probes are well beyond their usual round trip. A replica's silence starts the measurement too | About 10 breaches at full size | 0, though one run before this change had none either |
| Behind a narrow site, nodes learnt a round trip of 30 s, and kept to it once the link was mended | Beyond 3 s, a session sends an empty packet every 3 s, and one quick sample replaces the mean. A threshold of 1 s wiped a true mean at 48 kbit/s | No records for 25 s, which I had put down to the empty replica | Within 5 s |

## A starved site's socket passed for the link's queue

`drills/site-starved.yaml` at full size on four cores broke 291 promises: 316 of 173,016 parts beside the poor site were `unavailable`, and one alarm named a sound node.
The whole machine had been short of CPU from 6 s before the fault. But flooded subregions still lagged at the sound site once its queries were quick again.

A starved process leaves packets unread. If they lay for less than the 400 ms that give a session its own window, their delay narrowed the window of both sites.
A session now also has its own while its packets queue for 80 ms more than another's later ones, and for 3 s after. In `TestAStarvedSiteHoldsUpNoOther`, 100 of 150 batches are sent during the fault:

| Unread for, ms | 100 to 150 | 200 | 250 | 300 to 350 | 400 to 1,000 |
|---|--:|--:|--:|--:|--:|
| In time at the sound site, before | 150 | 79 | 105 | 100 | 150 |
| After | 150 | 150 | 150 | 150 | 150 |

I did not show that this caused that run's failure, and did not run the drill on four cores again. These had eight quiet cores each, at full size, with `--for 1m`. One run each:

| Site 0 is | Parts `unavailable` beside it, of about 190,500 | Time to surface, p99, s | Slowest query, s | Longest between labels, s |
|---|--:|--:|--:|--:|
| Slow | 0 | 1.00 | 0.41 | 0.72 |
| Narrow | 0 | 0.89 | 0.41 | 0.65 |
| Lossy | 0 | 0.93 | 0.84 | 0.86 |
| Starved | 0 | 0.93 | 0.72 | 0.66 |

None broke a promise. The times leave out the fault's first few seconds, which [the failover runs](leaving-a-poor-server.md) cover.
