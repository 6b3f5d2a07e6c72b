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
