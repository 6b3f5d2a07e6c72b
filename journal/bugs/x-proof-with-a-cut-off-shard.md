# A proof failed the full check if one shard was cut off while a reading was withheld in the next

**How it showed.** The test of the totals across a border found it. `levee verify --key authority.json` refused an honest proof: the evidence lacked a silent gap that the signed answer had.

**Cause.** The verifier told each shard's rebuilt ledger of every withheld reading. The shard that was cut off had known of none, and listed those slots as silent.

**Fix.** If that gives another answer, the verifier tries again, and tells each shard only of its own subregions' withheld readings. Knowing less can only add gaps.

**Cost.** A proof across shards that has withheld readings may be worked out twice.

**Test.** `TestTotalsCountEachSlotOnceWhileAShardIsCutOff`, which verifies such a proof.
