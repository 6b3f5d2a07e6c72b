# A18: `control-down` closed for a dead process, or opened late or never

**How it showed.** With both replicas of a shard down and one back, the alarm closed for the other too. After a start or a pause it opened in 15 s, not 5. While most storage was down it never opened.

**Cause.** The shard before was told that a process answered if any of its replicas did. And the watch waited for a clear view of storage, which it does not need.

**Fix.** Only a process's own answer, or its removal, ends its alarm. Two shards' episodes about one process are one alarm. The 5 s count from the watcher's own start or pause. It waits longer only while others may be
starting too: with the network, or under a new plan. A process that also lacks most of its storage says that it may be the one that is cut off.

**Cost.** A replica that is cut off from everything now records that its peer did not answer. That shows, closed, after the repair.

**Tests.** `TestADeadReplicaAlarmsWhateverElseHasHappened`, `TestTwoShardsWordsOfOneDeadProcessAreOneAlarm`, `TestOnlyItsOwnAnswerEndsAnotherShardsControlAlarm`.
`TestAProcessJustBackFromAPauseAccusesNobody` had pinned the 15 s, and now pins the 5 s that the manual gives.

**An independent try** checked the replaced test against the manual, and did not attack the fix.

## While the twin restarts

**How it showed.** A model tester who checked the promises saw the alarm open after 9 to 12 s, when the dead replica's twin was away for some seconds meanwhile.

**Cause.** The shard before stopped watching as soon as the twin answered at all, and the twin counts its 5 s from its own start.

**Fix.** That shard goes on until a replica has been ready for 7 s, and asks a silent process once a second.

**Cost.** More requests to a process that is down. Another shard still needs up to 3 s to notice the silence, so the alarm can then take 9 s.

**Test.** `TestAShardWatchesAnotherUntilAReplicaOfThatHasLongBeenReady`.

## While the twin restarts quickly

**How it showed.** A model tester of the fixes restarted the twin every 4 s, and the alarm took up to 19 s.

**Cause.** A restart fell between two askings. And the shard before began to count the silence only once it took over.

**Fix.** `/readyz` has a header, `Levee-Start`, that is new at each start, and a change of it counts as having been out. Every process counts another's silence from when it first noticed it.

**Cost.** The header.

**Tests.** `TestATwinThatRestartsBetweenTwoAskingsIsNotLeftToWatch` and `TestASilenceCountsFromItsStartThoughAnotherWasToTellOfIt`.

## Always a little late

**How it showed.** A model tester of the fixes timed the alarm at 6.6 to 7.9 s, against the manual's 5.

**Cause.** The silence counted from the first request that had failed, which came up to 3 s late and could take over a second to fail. The alarm then waited for another to fail.

**Fix.** It counts from the last answer, or the last word on the processes' own link. A silent process is asked five times a second for 10 s, and a request that is still open when the alarm falls due does not hold it up.

**Cost.** The next shard's processes are asked once a second, not every 3 s. Of a process with which it shares no link, a watcher knows only the last answer, so an outage a little shorter than 5 s can have an alarm.

**Tests.** `TestASilenceCountsFromTheLastWordAndNotFromWhenItIsNoticed` and `TestAProcessThatHangsHasItsAlarmBeforeTheRequestIsGivenUp`.
`TestAnotherControlsAlarmOpensAndClosesFiveSecondsAfterEachChange` had counted from the first failed request, and now demands the alarm a second sooner.
