# A late receipt calms the air

## The problem

In a flood, a pause of the control center left a shard down for good. Late receipts brought resends, each resend was logged and made a batch, and the batches made receipts later.
With no shortage of CPU at all, the radio had a loop of its own: after a pause of a minute, relays had spent their budget on resends, and refused fresh readings for minutes.

A prototype had the primary answer "I have it, wait", and the sensor then wait 8 s. That let a captured primary keep an alarming reading from its backups, and took 400 ms for slow on any link.

## The design

- **A wait note has a tag of its own, and a flag on its frame.** Relays must not take it for a sign that storage is well, nor blame the relay that brought it when the reading goes on to a backup.
- **The primary's note cancels the sendings to the primary.** A captured one could have ignored those anyway, so there is no delay to argue about. A backup is asked at the same moment as without a note, and trains leave at the same times.
- **A backup's note ends the quick attempts,** as its custody note already could.
- **Late is by the link.** A node keeps the estimate that its sensors keep, a median of seven periods, so it knows when they will resend. The least delay was considered, and not built: a lossy link's usual batch would be late by it.
- **Batches gather only behind a stuck one,** which has waited over twice the usual time. "One in flight" at all times would add a satellite's 1.2 s to every alarming reading. So would the note's own threshold, after each lost packet.
  A node whose backups are both gone gathers nothing, since it may be the only way in for three subregions.

## What each part gains

These are all the frames of a run in which both replicas pause for 15 s. It is virtual time, with 6 subregions, 95% of pressures alarming and 270 s, and each is the mean of three seeds.
Without the pause, one seed takes 137,000, or 129,000 once [alarming readings share batches](sharing-batches-in-a-flood.md). My first design only cancelled the sendings to a node that had sent a note. On `storm-cellular` that saved no frames at all.

| Design | Frames | Delivered by the watermark |
|---|--:|--:|
| 0.6.0 | 263,000 | 97.0% |
| Notes, also from backups that are cut off. Ways back last 20 s after one, the second backup is asked later, and an adopted reading gets no second receipt | 205,000 | 99.1% |
| … and no custody note for what the primary's log has. Not kept | 199,000 | 99.1% |
| … that, but with the second receipt | 212,000 | 99.0% |
| The second row, with shared batches and the rules for returning links | 190,000 | 99.4% |
| No notes from a backup that is cut off: see below | 202,000 | 99.4% |
| … and each backup is asked once, in a flood | 187,000 | 99.5% |
| **… and only one backup is** | **164,000** | **99.5%** |

I had expected the note alone to do it, since it took the resends to the primary from 24,000 frames to 4,000. But the way to a backup is 12 hops, or over 20 to the further one, against 3. And each sending there brought three answers back: a wait note, a custody note and a receipt.

After a pause of 60 s, in 5 subregions, first sendings of alarming readings made these hops in each 20 s. About 1,700 is all of them.

| | The pause's last 20 s | The 20 s after it | 20 to 40 s | 60 to 80 s |
|---|--:|--:|--:|--:|
| 0.6.0 | 542 | 456 | 645 | 1,247 |
| Now | 1,621 | 1,781 | 1,644 | |

Most of that is the rule under "When links return".

In the storage node's own test, 90 readings in 30 s make 90 batches in health. They make fewer with each step of lateness, from 0.5 to 6 s. A leader that was only slow to probe is not sent its batches again, and a batch that comes twice is synced once.

## What a captured primary gains

The attacker `ask-to-wait` notes each alarming reading and each report with such a digest, and drops them. The comparison is the same attacker saying nothing, against 0.6.0. These are 4 to 6 seeds of 3 subregions.

| Pressures alarming | | Time to surface: median; p99 | `suspect` after, at worst |
|---|---|--:|--:|
| 10% | Silent | 2.2; 4.4 s | 36 s |
| | With notes | 2.4; 3.5 s | 33 s |
| 33% | Silent | 1.4; 5.2 s | 30 s |
| | With notes | 1.5; 4.4 s | 26 s |
| 95% | Silent | 1.8; 8.1 s | 169 s |
| | With notes | 1.4; 6.8 s | 163 s |

Reading the detector showed a way for the note to hide evidence. In a flood it names a primary only if two sensors have handed it the reading, and a note leaves one. So when a backup takes custody, which shows that batches are moving, the reading goes to the primary twice more. In an overload no custody comes first, so that costs nothing.

## What failed: notes from a backup that is cut off

To a storage node a paused control center is a cut link. So at first a backup that was cut off gave notes too. They travel the long way, and beside a long outage that tired the relays of the last connected subregion.
With 12 subregions from link to link and 60% alarming, living sensors there raised a silence alarm in 3 runs of 8. They did so in none of 11 without those notes, and in none of 11 with 0.6.0. Giving them only in an outage's first minute did not help.

## When links return

Three minutes without any link, in a 95% flood, left two faults.

- **The first fresh batch was behind the backlog,** until the control center asked for a new chain. The node now begins one by itself, and logs the alarming readings of its last 20 s again there.
- **Half of the fresh alarming readings did not reach their node at all,** for most of a minute. Relays that nobody answered gave their budget to trains, and each learnt of the repair only from a receipt. Now a relay that has seen a primary's note goes on relaying first sendings of alarming readings.

| Alarming readings that do not show, on `cellular` | 0.6.0 | New chain | Both |
|---|--:|--:|--:|
| Those 2 to 6 s old: 8 s after the repair; 20 s; 40 s | 70; 54; 20% | 53; 44; 20% | 6; 2; 0% |
| Those of the outage, 4 s after the repair | 41% | 35% | 6% |

I had expected the second rule to cost the trains a fifth of their room. With 16 subregions from link to link and 60% alarming, it took the share that came out from 95.9 to 95.2% near a link, and from 92.9 to 91.7% far from one. 0.6.0 has 93.6 and 89.6%.

A stall of all storage gives no notes, and showed the same fault: 30 to 60 s after a stall of 49 s, only 81% of alarming readings were rows within 5 s. So a receipt now counts as such a note does, for two minutes. In a power cut those first sendings are wasted. In one run with 12 subregions from link to link, 97.6 and 96.8% came out, near and far, against 97.8 and 98.3%.

## On real processes

40 subregions were half flooded, each replica was held to 0.073 of a core, which is 1.2 times its need, and both were paused for 15 s. In two runs, 0 and 7% of parts were `unavailable` in the second 15 s after the pause, and none later.
That is with the control center's changes too. With these alone it stayed down, since that share was then less than the flood itself took.

## What is left

Trains are now most of the air in a long pause, and their digests are most of what the control center must catch up on. An alarming reading with no receipt must board them, since nothing else gets past a captured primary and a dead backup.
Each such reading is also logged three times: by its primary, by a backup, and by the primary again when it adopts that. The primary cannot pass over the second copy, since the first may be forged.
