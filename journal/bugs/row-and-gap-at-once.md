# A late reading is a row, and also a silent gap next door

**Found by** a model that read the README's limits.

**How it showed.** One answer lists a slot as silent in one part, and has its reading in another. `totals` counts it once.

**Cause.** Parts are read at different moments, and by different shards.

**What is left.** No fix was built. Cutting the slot out of the gap would leave a part `gaps-explained` with no gap, or call it `complete` outside the ledger. Asking again cannot end while a backlog drains or a shard lags, and adds load just then.

**Tests.** `TestKnownIssueALateReadingIsARowAndAlsoASilentGapNextDoor`.
