# A shard that restarted in an outage raised its flood's alarm late, by the outage's age

**How it showed.** Every node that one shard links to had been out for 150 s when its replicas were restarted. A flood was carried out and showed in answers, but its alarm took 159 s instead of 11. No clock was wrong. A model tester of the core found it, on real processes.

**Cause.** A process's time starts from what its disk shows to have passed, and leaps only once its clock has a verdict. With no storage in reach it gets none, so it judged the windows of 150 s before. After 65 minutes it could not even date the digests.

**Fix.** While the clock stays unchecked, the time moves on to the newest authentic carried digest, but not past the wall clock. Such a process also tries to date a digest by its wall clock.
So a captured sensor cannot move a right clock's time, nor a wrong clock move its twin's.

**Cost.** A replica whose clock is fast and unchecked can be led ahead by a captured sensor. Its twin still judges the present.

**Test.** `TestAShardThatWasStoppedInAnOutageRaisesItsFloodsAlarmInTime`, after restarts, a pause and a stop of 80 minutes.

**Still open,** as `TestKnownIssueACapturedSensorLeadsAFastUncheckedClockAhead` shows. A right clock, one honest digest and an older backlog give the process the same inputs. No flood is missed, since older readings are judged too: led 30 minutes ahead, a replica opened a `late` alarm 15 s after a carried flood began. `TestAReplicaThatIsLedAheadStillAlarmsForACarriedFlood`.
