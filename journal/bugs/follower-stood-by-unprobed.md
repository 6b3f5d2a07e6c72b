# A third or later replica called healthy nodes down

**Found** by the campaign, with seed 66501447. Minutes after the last fault, one of eight replicas had every node down. The seed later passed by chance: that still happened five times in its last two minutes, but not at the moment of the check.

**Cause.** Two rules met. A follower turns to its own links if its leader's latest word was late. And only the first two replicas of a shard contend for a node that has no leader: the others stand by, with one probe every 3 s.
A third replica that turned to its own links therefore stood by. Its asks to the leader had used up that one probe, so it sent nothing, counted the probes as lost, and gave all its nodes up. It followed the leader again within a second.

One word must take over 300 ms, as when a packet is sent again between two distant sites. Networks of one or two replicas were affected only just after a link had been crowded, when only the first contends.

**Fix.** A process does not stand by for a node that it has no leader for while a peer says that the node answers it in time. Standing by is for a node that is late. It costs such a follower's probes for up to a second, as it always has the second replica's.

**Test.** `TestAFollowerThatPassesOverASlowLeaderCallsNoHealthyNodeDown`: 68 times in four and a half minutes without the fix, and never with it. Two tries to place one slow spell by hand passed without the fix, since a slow site also lengthens the time that a reply is allowed.
