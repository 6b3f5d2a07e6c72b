# A primary's own refusals kept its excuse alive

**How it showed.** In the recorder's drill `droppers`, with seed 7301, a primary that dropped every alarming reading was named only after four minutes, once both control disks had been wiped. Its subregion was not `suspect` meanwhile. The readings surfaced through its neighbours, and no answer lacked one. The model that ran the check of the promises traced it.

**Cause.** After any trouble, a node has a while in which its link may be behind. Each reading that it leaves with a neighbour then renewed that for five minutes, and counted as refused only if two sensors say that its radio took it. In a flood the attacker dropped so much that its radio seemed cut for 10 s, which began that time.

**Tried, and not kept.** With only ordinary readings renewing the time, the attacker was named by 3:00 instead of 3:45 at worst, in twelve simulated floods that it attacked from 0:45. But in a flood nearly no ordinary reading is watched, so an honest node whose narrow link stays behind would be accused.

**Fix.** A link that is behind leaves out only what the primary's radio has lost, which is less than it hears. So the detector counts up for each alarming reading that a neighbour logs first, and down for each that the primary logs.
From eight on, alarming readings renew nothing. A flood still puts the link in doubt for as long as it lasts, and five minutes more.

**Cost.** An honest primary could be accused if most alarming readings miss its radio and no ordinary one does, while its link stays behind for longer than it was excused. None was in 490 flooded hours of `levee study floods --seed 670000 --seeds 36`, 63 of them with an outage, nor in 300 campaign seeds.
The count is in memory, so a control restart gives a cheat five minutes more.

**What no rule can tell apart.** A cheat that also leaves an ordinary reading behind now and then, or logs most alarming ones, writes the log of an honest node behind a slow link. It is named by two sensors' notes, or by the other tests.

**Test.** `TestAPrimarysOwnRefusalsDoNotKeepItsExcuseAlive`. The cost has `TestKnownIssueAnHonestPrimaryWhoseRadioMissesOnlyAlarmingReadingsIsAccused`.
