# A list lacked an added shard's note

**Found by** the recorder's drill `older-authority`, with seed 95107, in two runs of two.

**How it showed.** During a growth, the new control 3 confirmed a note. For over a second, control 1 then listed the operator log without it, and with no mark. That breaks P57. Nothing was lost.

**Cause,** by the record and the code. The old processes restart in turn to take up the new plan. Control 1 had the revision, and listed it, but still asked only the shards of the plan that it had started with.

**Open, with no fix tried.** Such a process could name the added subregions as `unreachable` until it has restarted. Lists would then be marked for some seconds of each growth.

**Test.** `TestKnownIssueAListLacksAnAddedShardUntilItsProcessHasStartedAgain`.
