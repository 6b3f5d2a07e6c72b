# Over a slow link the client kept a cut-off replica's reply

**How it showed.** With one replica cut off, and a round trip of 300 ms from the operator to both, `levee alarms` lacked a flood's alarm in 39 calls of 40. The replies were marked, but the healthy twin's was dropped. A model tester of the clients found it, on real processes.

**Cause.** After a degraded reply the twin had 450 ms for its first byte, however long the first had taken.

**Fix.** It has twice that reply's time, and 2 s more unless it is known to have failed.

**Cost.** If one replica is degraded and the other has just begun to hang, a call takes 2 s in place of 0.45 s.

**Test.** `TestADegradedReplyLeavesTheOtherReplicaAsLongAsItTook`.
