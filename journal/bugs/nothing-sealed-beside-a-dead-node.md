# Nothing is sealed beside a dead storage node

Open. **Found by** [the hurricane](../hurricane.md).

**How it shows.** The originals of the three subregions that a dead node holds stay on their other holders' disks. A `disk` alarm says so after a day.

**Cause.** Originals are deleted only once every holder has just what the process has, and has the segment. The dead node may hold batches that no other has, and to delete sooner would leave sealed history on two disks.

**Tried.** Sealing on two holders' proofs, passing over one that is down. The neighbour's originals went on time. One node was then dead for eight minutes, and an interval from before its death was asked for at the end:

| What followed | As it is | With two proofs |
|---|---|---|
| It returns | `complete` | `complete` |
| The other two holders and the control disk are lost, and then it returns | `complete` | `complete` |
| It returns, and they are lost 20 s later | `complete` | `complete` |
| The same, but no segment has crossed its link yet | `complete` | **Gaps** |

A node that returns is sent the horizon, and deletes its originals at once. Its segments come afterwards, which on a slow link takes hours, and meanwhile it holds nothing of that time. So the change was undone.
To be safe, no horizon could reach a holder before the segments that it rests on. Horizons are passed on by any process that has one, 0.5.0's too, and name only a date. That was not built.

**The mark `unreachable` is right.** After every replica has restarted, none can tell whether its disk went back, and lost an action that only the dead node shares. One replica that has kept up prevents the mark.

**Tests.** `TestKnownIssueOriginalsAreKeptBesideADeadStorageNode`, `TestRecordsBesideADeadNodeAreInDoubtOnlyIfEveryReplicaHasRestarted`.
