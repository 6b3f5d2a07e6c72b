# One sensor's failure skipped the rest of the command

**Found by** a model that tested the operator's tools, as a lead. A test against a stand-in server showed it.

**How it showed.** `levee sensors revoke 7 8` got 503 for sensor 7, as when its shard is out. It exited with 1, never asked about sensor 8, and did not say so. `retire` and `enroll` did the same.

**Cause.** The loop went on only after a revocation that was in force and lacked storage.

**Fix.** Every sensor is tried, unless the token is refused or the command is interrupted. It names each failure, and lists the sensors that are left.

**Cost.** If no control process answers, each sensor waits out its own time limit.

**Test.** `TestOneSensorsFailureSkipsNoOther`.
