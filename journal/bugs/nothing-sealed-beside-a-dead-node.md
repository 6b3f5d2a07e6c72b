# Nothing is sealed beside a dead storage node

Open. **Found by** [the hurricane](../hurricane.md).

**How it shows.** The originals of the three subregions that a dead node holds stay on their other holders' disks. A `disk` alarm says so after a day.

**Cause.** Originals are deleted only once every holder has just what the process has, and has the segment. The dead node may hold batches that no other has, and to delete sooner would leave sealed history on two disks. No way round that was tried.

**The mark `unreachable` is right.** After every replica has restarted, none can tell whether its disk went back, and lost an action that only the dead node shares. One replica that has kept up prevents the mark.

**Tests.** `TestKnownIssueOriginalsAreKeptBesideADeadStorageNode`, `TestRecordsBesideADeadNodeAreInDoubtOnlyIfEveryReplicaHasRestarted`.
