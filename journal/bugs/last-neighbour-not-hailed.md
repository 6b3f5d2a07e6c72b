# A node with a sensor 10 m away said that it reached none

**How it showed.** In campaign seed 63901755, with 50 sensors in 500 m, a subregion was `unavailable` four minutes after the last fault.

**Causes.** The chain of sensors had broken on both sides of the node, and left it two neighbours.

- It may hear no report for 13 s, and two sensors send only two a period. I fixed this first, and wrongly took it for all.
- When the sensor that it had been hailing left, it went through twelve that had long gone before it tried the one beside it.

**Fix.** With fewer than 20 neighbours on average, a node waits a period and 9 s for a report. A cut from the radio still shows in 2.5 s, since that goes by link acks. After a failed hail, every other one goes to a sensor whose beacon places it in range.

Healthy parts `unavailable`, in `levee sim storm --subregions 10 --for 30m --seeds 4 --set queries.rate=2 --set layout.sensors=N`:

| Sensors | Before | The longer wait | Both | First battery in days, before and after |
|---|--:|--:|--:|--:|
| 50 | 0.035% | 0.007% | 0.007% | 438; 437 |
| 30 | 0.33% | 0.33% | 0.27% | 421; 420 |
| 20 | 2.1% | 2.1% | 1.6% | 497; 494 |

**Open.** A node that truly has no sensor in range is `unavailable`, which is a known issue. Among the sparse layouts of 40,000 seeds, eight end with a node that has one neighbour. Seven were run, and 70023509 fails, since that neighbour leaves just then.

**Tests.** `TestANodeThatReachesOneSensorWaitsAPeriodForItsReport`, `TestANodeHailsItsLastNeighbourBeforeAllThatHaveGone`.
