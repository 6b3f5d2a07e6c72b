# An upgrade in the middle of a restore by 0.4.0 deleted a surviving store

Found by a model that read the code. Only the changelog warned of it.

**How it showed.** Release 0.4.0 let a surviving machine join a restored network. If a node on it belonged elsewhere, `levee hosts apply` set that store aside. After an upgrade, the same command deleted it, though it may have the only copy of later readings.

**Cause.** A store with no stamp took the era of its folder's revisions, and a node that had joined had learnt the restore.

**Fix.** Before a storage node's store is deleted or overwritten, its folder is judged as 0.4.0 judged it: by the era of its keys, and by that release's marks. A survivor's is left, and the command names `levee salvage`.

**Cost.** Twenty lines, for networks that 0.4.0 restored. Peers that have seen the survivor's later certificate still refuse the restored node until they restart. The command waits for that, and then exits with 3.

**Test.** `TestASurvivorsStoreIsNotDiscardedAfterAnUpgradeInTheMiddleOfARestore`.

**Still open,** as `TestKnownIssueASurvivorsLaterCertificateLocksOutTheRestoredNode` shows. A later certificate of the same era is all that a radio ever sees of a rekey, so forgetting it would let thieves back in.
