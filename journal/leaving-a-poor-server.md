# How soon a client leaves a poor server

A query should pause for at most 1 s under any one control fault, and a stream for 2.5 s. `bench/failover/run.sh` with `BACKHAUL=cellular` measures both. These runs had 8 subregions and 40 queries a second, on three shared cores.

| Fault at the client's replica | Slowest query, s | Longest between labels, s |
|---|--:|--:|
| None | 0.35 | 0.6 |
| Killed; paused; cut off; starved | 0.4; 0.7; 0.75; 0.7 | 0.7; 1.7; 1.0; 0.85 |
| Each sync takes 4 s | 0.35 | 0.6 |
| Its site is 600 ms away | 1.06 | 1.0 |
| Its site has 1 Mbit/s; loses a fifth of its packets | 4.4; 5.6 | 1.1; 0.8 |
| The same, with the rule below, in three runs | 0.7, 0.7, 4.2; 1.8, 0.8, 3.2 | 1.2; 1.3 |

**A frozen disk** held a stream for 13 s, because the feed went on sending keep-alives while the state machine was stuck in a write. Writes no longer happen under the lock. A keep-alive now also waits for the lock, so no other hang can do the same.

**A trickling answer** kept its client, since each byte counted as progress.

| Option | Outcome |
|---|---|
| Ask the next server after a fixed time | Not built. A client on a satellite link would fetch every large answer twice |
| Compare with an average rate | Not built. Small answers come in no time, so every large one would seem slow |
| Ask it if fewer bytes come in the first 180 ms than earlier answers brought in that time | Kept. If the slow answer wins anyway, the client expects less, so its own narrow link costs one repeat |

When the two sites were narrowed in turn, 12 s apart, queries still took up to 5.9 s.

**The allowance for the backhaul** made a query wait 580 ms for its first server, and the second then took up to 520 ms to take over. The client now waits only twice its usual answer, and at least 450 ms.
With 300 queries a second and 23 s between faults, the slowest query took 0.68 to 0.88 s in four narrow faults, 0.72 to 0.97 s in four lossy ones, and 0.88 and 1.11 s in two distant ones.

With 8 s between faults it is still up to 5.4 s. The imitated narrow link goes on holding the replicas' own connection for up to 10 s after it is mended, so that site still limps when the other fails.
Counting a site as mended by its probes alone was not built: a link that drops its excess passes most probes, so the site would flap.

## The last two misses

These runs had 8 subregions, 300 queries a second and 9 s between faults. The two builds ran at the same time, on three cores of a busy machine.

**A distant site** was not the client's fault. The sound replica took over after 125 ms of silence. The leader's first late word then gave it every node back, until a second of such words had it count as late. A process now hands no node back on a late word.

| Slowest query when the leader's site turns distant, s | | | | |
|---|--:|--:|--:|--:|
| Before | 0.98 | 1.13 | 1.11 | 1.34 |
| After | 0.70 | 0.70 | 0.86 | 1.29 |

In the last column both builds were slow at the other site's fault too, at 0.96 and 1.15 s, which I put down to the machine.

**Sites that turn narrow in turn** are two faults at once. What was queued on the narrow link still comes at its pace after the repair, so the mended site hears only words that are up to 10 s old.

| Slowest query in four narrow faults and two lossy ones, s | |
|---|--:|
| As the link is imitated | 0.67, 0.68, 0.95, **5.6**, **5.3**, 0.76 |
| In a trial where the repair also empties that queue | 1.16, 1.10, 0.87, 0.84, 0.90, 0.74 |

The trial was not kept, since it makes the fault milder and mends nothing. Until those words have come, the mended site sees what a site sees that is still narrow: prompt probes and old words. No client can help, since neither site answers well.

**At full size a narrow site was worse:** queries took up to 5.2 s, which eight subregions had hidden. Its words come ever later, with no silence. So the sound replica went on following it, and gave up 195 nodes before the way counted as late. Its answers were then degraded too.
A process that has caught up now leaves its leader on one late word. With `drills/site-narrow.yaml`, that took the slowest query from 3.8 s to 1.3 s, and `unavailable` healthy parts from 2,744 to 125, in one run each.

With that, and `SUBREGIONS=200`, each fault struck each site once, on three busy cores:

| Fault | Slowest query, s | Longest between labels, s |
|---|--:|--:|
| Killed; paused; cut off; syncs of 4 s | 0.55; 0.76; 0.76; 0.45 | 0.7; 1.6; 0.9; 0.7 |
| Distant; lossy; narrow | 0.79; 0.83; 1.00 | 1.0; 0.9; 1.4 |
| Starved, at 2% of a core | 0.85 | **5.4** |

The starved site's stream misses its target. The likely cause is `unlabelledStay`: a client stays for 5 to 15 s with a server that sends keep-alives and no labels. The runs in turn with eight subregions were not repeated.

**The console** now disbelieves a first label that took over 1.9 s and two round trips to storage. Unlike the Go client it does not hold that against later labels: a page cannot tell a stalled server from a slow handshake, so on a satellite link it would believe none.

## The starved site's stream, and narrow sites again

These runs had 200 subregions, on four cores of a busy machine. They were not alternated.

A stream now leaves 1.25 s and a round trip after its last label, if the other replica answers `/readyz` promptly and has refused nothing for a second. It does so at most once in 8 s. That was not run in a crowd of streams.

| Longest between labels at a starved site, s | |
|---|---|
| Before | 4.7, 1.5, 6.1, 5.7 |
| Leaving only a connection that is 5 s old. The fault comes after 2 | 5.9, 7.5, 7.7, 2.5 |
| Kept, in two runs | 1.5, 1.6, 1.9, 1.6; 1.5, 1.6 |

In the last run, of all eight faults, no stream paused for over 1.62 s. The slowest queries took 1.50 s (lossy), 1.02 s (distant) and 0.95 s (narrow).
An earlier run of that build shared its cores with two drills, tests and a campaign. Queries took up to 1.4 s with no fault, and in the end every answer was `unavailable`.

A site now counts as mended only if its words are within 150 ms of their quickest, since [one that was still narrow passed](three-drills-of-64811.md).

For sites that turn narrow in turn, I let a poor site use its own links once its probes were prompt and its replica's words over 1.5 s old. That gained nothing, and "Put no poor links on trial" removes it.

| Slowest query in four narrow faults, 9 s apart, s | | | | |
|---|--:|--:|--:|--:|
| Before | 1.3 | 5.3 | 1.8 | 0.8 |
| Before | 0.9 | 0.8 | 5.7 | 8.9 |
| With the trial | 4.2 | 10 | 10 | failed |
| With the trial | 1.8 | 2.0 | 5.8 | 10 |

In the second row's last two faults, 83 and 91% of answers were `unavailable`. So the miss is larger than 5.6 s, and its limit is not shown: CPU may have run short too.
A new connection between the replicas was not tried, since the imitated link queues by peer and not by connection.

## With enough cores

Four busy cores cannot carry 200 subregions and both of the script's loads: with no fault at all, the median query took 3.6 s. That casts doubt on the worst figures above.
These three runs had `SUBREGIONS=200`, eight quiet cores each, and stores in memory. None broke a promise, and no query of the Go client failed.

| Fault | Slowest query in each, s | Longest between labels, s |
|---|---|--:|
| None | 0.44, 0.43, 0.46 | 0.70 |
| Killed; syncs of 4 s | 0.45, 0.44; 0.46, 0.44 | 0.72; 0.64 |
| Paused; cut off | 0.85, 0.73; 0.75, 0.75 | 1.56; 0.90 |
| Distant | 0.76, 0.86 | 1.29 |
| Lossy | 0.76, 0.82, 0.80, 0.84 | 0.91 |
| Starved | 0.83, 0.85, 0.88, **1.07** | 1.70 |
| Narrow, 21 s after the last fault | **1.08**, 0.73, 0.82, 0.70 | 1.12 |
| Narrow in turn, 8 s after | 0.76, **1.09**, 0.71, **1.25** | 2.29 |

So streams meet their target. The slowest of about 3,700 queries misses its second in 4 of 26 faults, and the worst p99 is 1.00 s.
There is little room: a query waits about 0.45 s before it asks the other site, and with no fault an answer there takes up to 0.46 s. A shorter wait would have sound queries asked twice.

The 1.50 s in a lossy fault did not come again. Six more, with 40 subregions on four busy cores, gave 0.75 to 1.20 s, and a distant one there 2.07 s.

Answers can still be `unavailable` around a fault's start: the Go client had 169 in the worst starved fault, and at most 21 in any other. With those through nginx, two of the three runs missed the guard, with 0.54% and 1.57% of healthy parts. Their faults last 4 s, and the target counts from the fifth.
