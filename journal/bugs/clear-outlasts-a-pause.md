# A clear outlasted a repair that no replica saw

**Found** by a model that tried to break the fixes.

**Seen.** Both replicas were paused while a node, whose alarm had been cleared, was repaired and died again. No alarm opened in 70 s. Release 0.5.0 does the same.

**Cause.** What a process has said outlasts its pause.

**Fix.** Replicas tell each other for how long they have watched without a break. After a pause or a cut of 5 s, a process finds its cleared troubles anew, unless a replica has watched throughout. A shorter break hides no repair, since one takes 5 s to count.

**Cost.** One field in the replicas' sign of life. After such a break of all of them, a cleared trouble that merely stands asks again, 15 s later.

**Test.** `TestAClearOutlastsAPauseOnlyIfAReplicaWatched`.

**A cleared silence that grew around such a pause** seemed to a tester not to open again. In 12 simulated stories it always did. Sensors that drowned during a pause of 100 s alarmed 80 s after its end, since a process that wakes cannot know whether the nodes listened meanwhile. `TestAClearedSilenceThatGrowsAroundAPauseOfEveryReplicaOpensAgain` holds that.
