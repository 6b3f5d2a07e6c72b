# Each segment and horizon crosses a link once

## The problem

Every control process listed, fetched, checked and refilled every copy by itself. The process that sealed an interval sent it down three links, and each other
replica then fetched it back up one. A node also repeated its horizons every 20 s, in case a control process had missed one. So a node's bytes grew with the replicas.

## Measurements

Five subregions of 200 sensors, a period of 10 s and `seal_after` of 2 minutes, on the bench of package `control` (`bench_test.go`). The figures are
encoded messages on a storage node's link, both ways, as the mean of the five, without packet headers. The bench's values are constant, so its segments are
tiny (about 250 B, where the default network's take 55 KB), and the questions about them weigh far more than they really would. Before is `dae2b4d`.

| Bytes a node | Before, 2 replicas | Before, 8 | After, 2 | After, 8 |
|---|---|---|---|---|
| **12 minutes of sealing**, after which a node holds 14,796 | | | | |
| Segments | 19,728 | 49,320 | 14,796 | 14,796 |
| Listings, checks and framing | 56,423 | 215,452 | 35,510 | 35,510 |
| Horizons | 13,519 | 13,519 | 9,114 | 9,114 |
| **Segments in the 30 s after a wipe**, with 742 that are new | | | | |
| One storage node of the five | 6,658 | 12,184 | 5,674 | 5,674 |
| One replica | 6,169 | 7,653 | 742 | 742 |
| Every replica | 11,851 | 45,908 | 6,175 | 6,175 |

The mean hid something. Replicas fetched from whichever holder they tended first, and storage 2 carried 197,280 B for the 24,660 that it held: eight times over.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a holder pull? | The check is the offer. A holder without the segment answers with the offset that it wants, and that piece comes with the next check | Requests of the node's own. The node would need timers and a window, and control a ration. As it is, a node can draw a segment only once from one offer, and a new leader resumes in the middle of one |
| Who delivers a new segment? | Its maker, over its own session | The holders' leaders. They would have to learn of drafts and report back, and a change of leader could lose that. The bytes on the link are the same |
| Is listing still needed? | Yes, by the leader | Checks alone. At 40 a second, half a million copies take over three hours, and `copies` would be short for that long after a start |
| How do peers learn? | The finder tells them, and a follower asks its leader each second about one page of the copies that it does not know to be proven | Telling alone misses a peer that lacks the entry, or has not seen the node restart. A digest of all states needs equal lists, which expiry keeps apart. Forgetting at each change of leader would list everything again whenever a lossy link makes leaders flap |
| Whom does a process ask for a segment? | Each live peer in turn, and then the node if it leads that | Only its leader. That was built first, to save misses. The leader often lacked a new segment too, and the retry cost 5 of the 10 s before deletion |
| Who missed a horizon? | A holding names its horizon's time and the sum of its floors, and either side is reminded when they differ | Sending horizons when a session or a leader begins. Both ends drop messages until their revisions are current, so it could still be missed for good |

A peer's word that a copy is proven names the node's incarnation, and counts for no other. Deleting still takes a proof from every holder since it last started.

Two constants went because of the new protocol. A holder keeps its pieces across sessions, so one that does not keep a piece is reported at once, not at the third try.
An honest holder hashes its copy before it sends it, so a rotten copy of a lost segment needs no hour's pause.

## What did not come true

The review expected 350 lines fewer. The catalog grew from 916 lines to 943, and horizons took 50 more. The tasks shrank, but telling peers is new work, and the pacing had already gone with the new link.

Only the leader now finds an altered copy. If its own clock is in doubt it raises no alarm about a copy that is missing, since the segment may just have expired. Another replica used to report it. An altered copy is reported whatever the clock says.
