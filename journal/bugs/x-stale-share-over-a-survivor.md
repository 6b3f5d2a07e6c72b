# `hosts apply` deleted a survivor's store once a stale share had been copied over it

**How it showed.** A survivor's node had been moved in the restored network. The runbook had the machine's restored share copied over its directory, and that share still had the node's new keys. `levee hosts apply` then deleted the store, which had never been read, with the only copies of 150 acknowledged readings. A model tester of the operator's tools found it, on real processes.

**Cause.** A survivor's folder was known only by its keys.

**A failed try.** To go by the folder's own revisions too was not enough: the node learns of the restore as soon as it runs, even though it is refused.

**Fix.** Before `levee up` starts any process, it marks each folder that has run and does not know of the directory's era.

The next model tester lost a store in another way. A node that the lost network had added is no part of the restored plan, so its folder was passed over, and deleted once the growth had been repeated onto another machine. A folder that has never run in the era is now set aside whenever it is found.

**Cost.** One empty file in such a folder. A survivor's first start fails if its disk has no room for that.

**Tests.** `TestASurvivorsStoreIsKeptThoughAStaleShareGaveItNewKeys`, `TestAFolderThatNeverJoinedIsSetAsideThoughTheOthersHaveBeenSorted`.
