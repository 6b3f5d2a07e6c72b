# A stretch's report lacked notes about it

**How it showed.** With shards, the report for a stretch lacked a note about that stretch, and half of those about the whole levee. A model tester of the clients found it, on real processes.

**Cause.** A note is kept by one shard, and the log for a stretch read only its own.

**Fix.** It reads every shard's notes, and names those that it cannot reach.

**Cost.** A stretch's log asks each shard, and is marked as partial while any is down.

**Tests.** `TestAStretchsLogAndReportHaveTheNotesThatAnotherShardKeeps`.
