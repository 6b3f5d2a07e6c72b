# A gap newer than `lag`, under another replica's watermark

**Seen:** twice in the [million-sensor run](../million-third.md). Its records are gone, so this is a cause that gives that complaint, and not surely the one.

A query across shards asks each for a watermark, and then for its parts. The two requests can reach different replicas. The second reads the subregion's own log afresh, but not those next door.
If a sensor had just crossed over and only the first replica had that batch, the second listed the slot as silent, 3 s after it was due. No `complete` was wrong.

The process that merges the parts now asks again at the earliest watermark, if a gap is newer than `lag`. `TestNoGapIsNewerThanLagIfAnotherReplicaOfferedTheWatermark` fails without that.
A proof reads the logs next door afresh. A series does not say when a missing slot was due, so its last step can still count such a one.

| Not built | Why |
|---|---|
| Both requests go to one replica | The second must still be free to leave one that hangs |
| The second replica calls the part `unavailable` | It can answer, at an earlier watermark |

The simulator picks both replicas at one instant. Made to take the later of their two offers, it still had no such gap in 72,849 answers through a slow site.
