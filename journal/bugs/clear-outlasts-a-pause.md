# A clear outlasted a repair that no replica saw

**Found** by a model that tried to break the fixes.

**Seen.** Both replicas were paused while a node, whose alarm had been cleared, was repaired and died again. No alarm opened in 70 s. Release 0.5.0 does the same.

**Cause.** What a process has said outlasts its pause.

**Open.** No fix has been tried, and the suite has no test.
