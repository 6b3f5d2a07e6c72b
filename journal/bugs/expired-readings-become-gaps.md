# Expired readings came back as silent gaps

**Found by** a model that tested history and its figures.

**How it showed.** After a longer retention and a new control disk, an expired window had 105 gaps, where every reading had arrived.

**Cause.** The ledger's floor follows the present retention, and only the label went by the log's horizon.

**Fix.** A part or step lists no silence before its log's horizon. The floor is left alone, since it would delete in the whole shard on one log's word.

**Tests.** `TestReadingsThatExpiredBeforeARefillAreNoGaps`.
