# A long query across a shard's border was 100 times slower, and starved live watches

**How it showed.** A model tester who tried to break the fix of `totals` asked for 29 days of high pressures across a border. That took 3 to 7 s instead of 0.05 s, and three such clients left a watch without an answer.

**Cause.** To name the slots that it had counted, a bordering part decoded every sealed row, 64 intervals under one hold of the lock.

**Fix.** Names change the totals only where one shard has as silent what another has heard. So for sealed history a part gives only the runs that its shard has heard, which the tracks hold in memory.
If one of them meets a silent gap, the merging process puts the whole query again, and has rows named in those blocks of 128 periods, one interval for each hold of the lock. The second answer replaces the first, so they cannot race.
A proof reads every row anyway, so it and its verifier still name them all.

**Cost.** While shards disagree about sealed history, a query over it is answered twice, or three times if the disagreement moves, and reads the disputed rows.

**Tests.** `TestAQueryAcrossABorderReadsOnlySummariesWhileTheShardsAgree`, `TestSealedSlotsThatOneShardLacksAreCountedOnce`.

**Other options.** Naming rows wherever a slot is silent, or whenever a part is `unavailable`, would read nearly all of a lossy network's history.
