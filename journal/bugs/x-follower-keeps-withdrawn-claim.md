# A follower kept a claim that its leader had seen withdrawn

**How it showed.** After a backup had lied, some followers went on counting two copies. [Growth](../growth.md) met it once, in a seed that was not kept. These two ways to it were found by reading, and may not be all.

**Cause.** A follower ignored its leader's holdings if their version was below a false one that it had had. And where the version stayed the same, only its own recount could show the change, but a leader answers only a follower's last ask, so under load the recount was lost.

**Fix.** A follower takes its leader's whole holdings at any version, and asks for them until they come.

**Cost.** None on a backhaul.

**Test.** `TestAFollowerDropsAClaimThatItsLeaderHasSeenWithdrawn`.
