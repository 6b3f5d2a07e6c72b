# Sealing and offers crowded the link that was bringing a third copy back

**How it showed.** In campaign seed 65001971, a subregion had two copies four minutes after the last fault. Nothing was lost.

**Cause.** Not the 600 ms link or the wipe, as first thought. Storage 2 had been cut off for three hours, and lacked 7 MB of its neighbours' logs, on 256 kbit/s. Its link was 94% busy to the end. As soon as one log was whole, both replicas sealed its three hours, over the link that was still bringing the others. And each log that the node lacked was offered again every second, though it fetches on by itself.

**Fix.** While a node lacks a long run of any log, a process begins one draft on its link in 4 s. Offers go every fourth heartbeat once a holder has lacked something for eight.

| Change | The third copy is back, after the last fault |
|---|---|
| None | Not in 240 s. About 270 s at that pace |
| Slower drafts, which the listing and refilling of copies then delivered instead | Not in 240 s |
| Drafts go only as drafts | 242 s |
| **Fewer offers too** | 228 s |

The rest is the link's rate.

**Cost.** A backlog of sealing waits for the refill. A captured neighbour that keeps a node behind slows its sealing to that pace, which is still faster than readings come of age.

**Tests.** `TestANodeThatCatchesUpGetsDraftsSlowlyButGetsThem`, `TestAHolderThatLacksMuchGetsOffersLessOftenUntilItHasBeenAway`.
