# Sensors that drowned beside a dead node raised no alarm until its repair

**How it showed.** Storage 3 was dead, 37 sensors of subregion 2 drowned, and the replicas were restarted. No silence alarm opened for as long as storage 3 stayed dead, though subregion 2 was `up`.
So it was when both nodes had been out, and only 2 came back. A model tester of the alarms found it, on real processes.

**Cause.** A sensor that was lost while nobody listened was excused by an outage anywhere that it could have walked to since. That reach only grew.

**Fix.** The excuse ends once the subregion where it was last heard has listened for 5 minutes and the `lag`. It then counts towards a cluster, but is not said to have stopped, and `levee sensors` still marks it `unheard`.

**Cost.** Living sensors that walk deep into a long outage could now raise a silence alarm, which calls them unheard. None did in 16 simulated runs with an outage that lasts, in 12 of which the subregion beside it was out too, for 4 to 25 minutes.

**Test.** `TestSensorsThatDrownBesideALastingOutageAlarm`.

**What that broke.** A model tester of the fix restarted the replicas under an alarm that said "stopped reporting", beside a dead node. Five minutes later it called the same sensors unheard, and after the repair it asked again. What a process has judged is only in its memory.
A finding now lowers neither the level nor the count of the standing one, while an outage keeps the process from judging sensors that were silent by then. `TestARestartBesideADeadNodeTakesBackNoWarningOfABreach`.

**And what that broke.** It also held back a finding that was graver but smaller, as was found by reading it. In a test, six sensors that were seen to stop under an unanswered alarm for 13 unheard ones were told of 2.5 minutes late.
Such a finding is now recorded at once, with the standing count. `TestASilenceThatIsGraverButSmallerIsNotHeldBackAfterARestart`.
