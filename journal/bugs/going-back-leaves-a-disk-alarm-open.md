# Going back to 0.5.0 leaves a second damaged store's alarm open

A model that tried to break the fixes found it, on real processes.

**How it shows.** A node has set two stores aside, and the network goes back in place. The alarm stays open after the folders are removed.

**Cause.** Each further store has [a cause of its own](returning-failure-raises-nothing.md), which 0.5.0 never ends. By the code, so has a cut between two of three replicas.

**Fix.** There is one cause, whose level is the count. A higher level asks again, and both releases end it.

**The cut** needs its own cause, so that the replica which reaches both does not end it. Each record of it is followed by an end that is marked `ForEarlier`. This release passes over that, and 0.5.0, which does not know the mark, applies it. If the cut stands, 0.5.0 tells of it in its own way.

**Tests.** `TestAnEarlierReleaseCanEndTheAlarmForASecondDamagedStore`, `TestTheAlarmForACutBetweenTwoReplicasClosesAfterGoingBack`.
