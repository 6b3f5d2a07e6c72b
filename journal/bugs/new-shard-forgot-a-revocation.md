# A wiped process of a new shard could take a revoked token

**Who found it.** A model that read the code, beside [an earlier fix](x-revision-on-a-dead-twin.md).

**How it showed.** Only in a test. A process that starts on an empty disk before its own subregions begin took its revisions for whole. So it would take a token that only its dead twin knew to be revoked.

**Cause.** It counted as new if it had seen its shard begin. But it can take revisions before that, since they are the whole network's.

**Fix.** It counts as new only if it has seen the network begin.

**Cost.** A process that growth adds refuses named tokens, and marks its lists, until it has met every other control process once.

**Test.** `TestAProcessOfANewShardMayHaveLostRevisionsBeforeItsSubregionsBegin`.
