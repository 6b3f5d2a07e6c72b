# Alarms were late after a clock that had crept ahead was put right

**How it showed.** A model tester let a control clock creep 10 minutes ahead, and put it right. Alarms then opened and closed late, and a `disk` alarm opened for nothing. In a test, `node-down` took 14 s instead of 7.

**Cause.** The time for waits followed the creeping clock. It never goes back, so it then ran at half speed until the wall clock had caught up. The sealing alarm held that time against the dates of readings.

**Fix.** The half speed now applies as soon as the clock is found fast and that time is ahead of the other servers'. So it gains nothing on a clock that runs at up to twice the true pace. The sealing alarm, and the test of whether an outage's sensors are still heard, use the checked date.

**Cost.** If the other servers' clocks fall behind and are believed, waits take twice as long until the sensors overrule them.

**A clock that races.** One that ran at over twice the pace still took the time for waits with it. A lower speed would have let wrong storage clocks hold alarms back by as much.
The keeper now reads the monotonic clock too. Unless the wall clock is in step, the time for waits takes nothing of what that gains on it. With nobody to ask, a gain of over 2 s ends the verdict `in-step`, as one step of that size does.

**Servers that all start fast** had the same effect, as was found by reading that fix. Storage's word now waits up to 10 s for a report, as after a jump, if the clock starts over 15 s ahead of what the disk shows to have passed.
So after a long stop with no sensor heard, the clock is `unchecked` for those 10 s.

**Servers that are all fast together**, with no sensor heard for longer or in a race, still take the time for waits with them. Once they were put right, waits took twice as long, for twice the error.
A test of that showed worse: the detector took every reading for an old one meanwhile, and never named a primary that dropped all alarming readings.
A process whose time for waits is over 10 s ahead of a clock that servers and sensors vouch for now starts again by itself, which was the remedy by hand. That mends every use of that time at once, where a faster pace would have left the detector blind for longer.
The first replica goes after 10 s, and the next a period and 20 s later. Each waits up to 40 s more for another to be ready. A lone replica refuses requests for the moment of its start.

The test of a race also raised a silence alarm for living sensors, before the sensors had outvoted the servers. A clock that has gained over 2 s on the monotonic clock in small steps now counts as out of step for that alarm, for three periods, if most sensors seem behind it.

**Still open.** A record that they made meanwhile keeps its date, and later ones of its kind and subregion must replay after it. So until that time has come, such alarms open and close on time, but show that date. The run on real processes showed it. With every radio cut for two minutes meanwhile, a silence alarm opens, as it does with right clocks. It has that date too, so the checker cannot match it with the cut.
A second date for show would leave alarms grouped and numbered by the first, so that was not tried. That was [fixed later](alarms-dated-ahead.md).

**Failed try.** Holding that time back while the clock was in step changed the alarms that a restored process showed. Much else relies on the two being close. To wait for a sensor without limit would stop orders and answers in a shard whose sensors are dead.

**Tests.** `TestAlarmsAreOnTimeAfterServersThatAllStartedFastArePutRight`, `TestAlarmsAreOnTimeAfterAClockThatCreptAheadIsPutRight`, `TestAClockThatRacedAheadRaisesNoDiskAlarm`, `TestAlarmsAreOnTimeAfterAClockThatRacedAheadIsPutRight`, `TestTheTimeDoesNotFollowAClockThatRaces`,
`TestAlarmsAreOnTimeAfterServersWereAllFastWithNoSensorHeard`, `TestReplicasThatWereFastWithAllOthersRecoverInTurnAndNameADropper`, `TestADropperIsNamedAfterAllServersRacedAheadTogether`.
