# W11: a copy lost its turn in the round of checks

**How it showed.** An altered segment stayed on a holder for a whole further round, if the node was cut off for 20 s when its turn came, or had a new leader.

**Cause.** One position served two rounds: the node's copies, and the process's own. A process that did not lead the node moved it on, and asked nobody. A check that got no reply was forgotten too.

**Fix.** Each round has its own position. Only the leader moves the node's, and tells its peers after each reply, so the next leader goes on from there. A copy whose check got no reply
counts as only listed, so it is checked again soon, and no batch is deleted on its strength meanwhile.

**Cost.** A small message between control processes for each check. A round takes as much longer as its node was away.

**Test.** `TestACopyKeepsItsTurnInTheRoundThroughACutOrAChangeOfLeader`.

**An independent try** went through restarts, changes of leader and replies that never come, and found the round whole. Campaign seed 7102664 is [another bug](x-altered-copy-untold.md).
