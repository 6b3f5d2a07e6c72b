# Rations in place of caps

## The problem

Three caps each ended in a subregion that was unavailable for good, with no alarm: 300,000 rows in a statement (2,400 sensors and one restart), 4,096 chains, and
4,096 rival batches. They were there to bound a cheat, and did not: it could still fill a disk with one chain. Reading for more of the kind found others.

| Limit | What it did | Now |
|---|---|---|
| Rows in a statement, counted before repeats were dropped | The audit never passed | Inquiries halve by time, then by value |
| The same, in a challenge | The oldest gaps blocked all later ones | It asks about fewer slots |
| Chains and rivals | Unreadable log | No cap. Rivals now expire too |
| A whole Vector in each status, inquiry and horizon | Would have been the next cap | Each names a bounded part |
| 65,536 queued strays, shared by all neighbours | One neighbour crowded out the other, and the rest were never adopted | A queue each, with a cursor on the disk behind it |
| 256 waiting syncs, shared | A neighbour's pushes stopped the node's own intake | 64 each |
| 256 waiting inquiries, at two hours each | No window over 21 days could be answered | Longer windows take larger pieces |
| 32 values of one slot | None: the slot is `suspect`, and the logs keep all | Kept |

## Doing without a cap on chains

| Option | Why not, or why |
|---|---|
| Forget chains that have wholly expired | A cheat reaches the cap within the retention, and an old disk brings them back |
| Refile small chains and delete them | Needs tombstones, which grow as chains did, and does nothing for the office log |
| **Let the Vector grow, and never send it whole** | Chosen: the 16 chains that moved last and a digest, and pages when that does not add up |

The first two were not built. A tip costs 48 bytes of memory for good, so a new one is charged 64 KiB of the ration: one every six seconds.

## Rationing writes

A ration must not slow the refill of an empty disk, and storage cannot tell a refill from a flood. The control center can vouch, so what it offers is free, and it
rations what it takes from the primary. Allowing an empty disk a credit for the network's age was the other way; it leaves a cheat a month's ration to spend at once.

My first rations protected the disk and forgot the link. The new `swamp` attacker showed that in the campaign, on a backhaul of 10 Mbit/s.
The figures are how many of 175 answers had the worse neighbour `unavailable`.

| Version | 10 Mbit/s | 2 Mbit/s | 256 kbit/s |
|---|---|---|---|
| Partners may fetch 4 MiB/s | Not counted; a campaign seed failed, with a backup's uplink minutes behind | | |
| 32 KiB/s | 4 | 77 | 175 |
| Also a peak of three times the rate, and batches of 32 KiB | 0 | 3 | 175 |

For the last row the attacker's batches went from 48 to 30 KiB, at the same bytes a second, since larger ones are now simply dropped.

At 256 kbit/s the least ration is a third of the link, and a backup passes junk on to two replicas. No fixed number fits both that and a radio at full stretch.
Answers to probes would have to go ahead of fetched batches on the link.
