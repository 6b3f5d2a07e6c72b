# W19: a radio cut showed late in a sparse network

**How it showed.** The brief says that a node which is cut off is `unavailable`. With fewer than 16 sensors in its range, a cut from only the radio took from 9 s to ten minutes to show. Its slots were gaps meanwhile.

**Cause.** Few neighbours often all walk out of range, which looks just like a cut, so the limit grew as they fell. But the 2.5 s limit had never been tried between 4 and 16, where hailing the neighbours is enough.

**Fix.** The 2.5 s hold from 8 neighbours, which is 40 sensors in 500 m. The checker demands the same. Healthy parts `unavailable` in `levee sim storm --subregions 10 --for 15m --seeds 4 --set queries.rate=5`:

| Sensors (neighbours) | Before | With 2.5 s | Chosen |
|---|--:|--:|---|
| 60 (12) | 0.008% | 0.003% | Yes |
| 40 (8) | 0 | 0.007%; 0.03% with other seeds | Yes |
| 40, with 30% loss in bursts of 20 s | 0.04% | 0.18% | Yes |
| 30 (6) | 0 | 0.31% | No |
| 20 (4) | 0 | 1.6% | No |

**Cost.** Those shares. The third misses the guard of 0.1%. Batteries last as long as before.

**What is left.** Below 8 neighbours, the quick limit misses that guard in any weather, so the old one stands: `TestKnownIssueARadioCutShowsLateInASparseNetwork`. No node can tell the two cases apart, since it hears nothing in either.

**Tests.** `TestARadioCutShowsIn3SecondsAmongEightNeighbours`. Two tests of the limit have moved with it, and `TestSensorsBehindAFullPathAreOnlyUnheard` was [replaced](replaced-tests.md).
