# A primary's own refusals keep its excuse alive

**How it shows.** In the recorder's drill `droppers`, with seed 7301, a primary that dropped every alarming reading was named only after four minutes, once both control disks had been wiped. Its subregion was not `suspect` meanwhile. The readings surfaced through its neighbours, and no answer lacked one. The model that ran the check of the promises traced it.

**Cause.** After any trouble, a node has a while in which its link may be behind. Each reading that it leaves with a neighbour then renews that for five minutes, and counts as refused only if two sensors say that its radio took it. In a flood the attacker dropped so much that its radio seemed cut for 10 s, which began that time.

**Tried, and not kept.** With only ordinary readings renewing the time, the attacker was named by 3:00 instead of 3:45 at worst, in twelve simulated floods that it attacked from 0:45. But in a flood nearly no ordinary reading is watched, so an honest node whose narrow link stays behind would be accused. That has not been measured.

**Test.** `TestKnownIssueAPrimarysOwnRefusalsKeepItsExcuseAlive`.
