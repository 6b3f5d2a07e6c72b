# `follow.py` stayed with a cut-off replica through a flood

**Found** by a model that tested the clients and connectors.

**Seen.** After `levee fault cut control 0` it printed none of 44 alarming readings, and no warning.

**Cause.** It left only a connection that broke or fell silent, and never read a label.

**Fix.** It leaves after 5 s without a label that is not degraded, and resumes at the next replica. Changes of label and bands go to standard error. If its first answer comes after the window has passed its start, it prints `MISSED`.

**Cost.** While every replica is degraded it goes round them, and repeats the last minute's readings at each turn.

**Test.** `TestFollowLeavesAReplicaThatStillSendsButKnowsNothing`.
