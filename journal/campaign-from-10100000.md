# The campaign from seed 10100000

2,450 fresh seeds ran, and two failed. Neither gave a wrong `complete` or lost a reading.

| Seeds | Code | Failed |
|---|---|---|
| 1,000 from 10100000 | `02632ea6` | 10100328: [repeated orders filled a link](bugs/x-repeated-orders-filled-a-link.md). Fixed |
| The 250 with fast sensors from 10101000 to 10103200 | With [the fix for stale courses](bugs/x-budgets-spent-on-stale-courses.md) | None |
| 700 from 10104000 | The same | 10104220: [an action was listed before it was confirmed](bugs/x-listed-before-it-was-confirmed.md). Open |
| 500 from 10105000 | `c9a70310` | None |

## A paused node on a narrow link

An earlier trace saw a node `unavailable` for up to 45 s after a pause. That breaks nothing that the manual says. On waking, the node logs the reports that reached it meanwhile, and the subregion waits until the control center has read that backlog.
These are simulated runs in a flood, on 256 kbit/s, one each:

| Pause | Replicas, of two shards | Sealing after | Available again |
|---|--:|---|--:|
| 2 min | 2 | 4 h | 9 s |
| 2 min | 2; 4 | 1 min | 22 s; 36 s |
| 10 min | 2; 4 | 4 h | 25 s; 32 s |
| 10 min | 4 | 1 min | 60 s |
| 1 h | 2 | 4 h | 36 s |

The manual gives no time for a pause. Its 24 s are for nodes that were cut off, and of long outages it says "within minutes". Nothing was changed.
