# A narrow link never recovered from an outage

**Seen.** Twelve minutes after a 48 kbit/s link was repaired, its subregion was still `unavailable` in 4 seeds of 4. `TestFreshReadingsPassABacklog` asked at one instant, and passed by chance until an alarm's record changed in size.

**Cause.** A delay that stood while the window was at its least was taken for a longer way within seconds. But at that rate the least window is itself a queue of 400 ms, so the sender came to take its own queue for the empty link.

**Fix.** The delay must also have stood still for 6 s, with no step above 80 ms. On a narrow link it jumps with each packet's size and place.

| The way has become longer, if at the least window | Narrow link | A site whose way did become longer |
|---|---|---|
| The packet went alone | Recovers | Fails: under a backlog none does |
| No other session had a packet on its way | Fails in 8 seeds of 8 | Passes |
| The packet went alone, and one is made to every 3 s | Fails in 4 of 8 | Fails |
| The mean jitter is under 40 ms; 20 ms | Fails in 1; 2 of 8, since one quiet moment is enough | Passes |
| Delay and window have both been still for 3 to 15 s | Recovers at 9 and 15 s | Fails in most seeds, since the window is shared |
| **The delay has been still for 6 s** | Recovers. One seed of 8 flaps for 7 minutes first | Passes in 6 of 6. With 9 s, in 4 |

**Test.** The same one now also asks for five more minutes.
