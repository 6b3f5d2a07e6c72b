# The dashboard was calm beside a dead shard

**Found by** a model that tested the operator's tools.

**How it showed.** A flooded shard's processes died, and their alarm was cleared. The head panels showed no danger, no incomplete subregion, and all processes ready.

**Cause.** A dead process has no series, so only its alarm showed it.

**Fix.** Each process exports `levee_controls_out` and `levee_subregions`. A subregion that none describes counts as not complete, and makes a calm danger level unknown. The share over the limit no longer divides by 0.

**Test.** `TestGaugesShowADeadShardThatHasNoAlarm`. No Prometheus has evaluated the queries.
