# A backup could take one shard's store for another's

**How it showed.** A model tester of the operator's tools read that nothing checks which shard answers. With the servers in another order in a copy's `cluster.json`, `levee backup` exited with 0, and each store was under the wrong shard.

**Cause.** On one machine the ports are in no revision, so a copy of the directory can have those of another run.

**Fix.** A store comes with its shard's number, and the client refuses another than it asked for.

**Cost.** One header.

**Test.** `TestABackupTakesNoShardsStoreForAnothers`, on real processes.
