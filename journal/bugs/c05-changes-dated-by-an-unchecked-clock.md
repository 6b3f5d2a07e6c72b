# C5: changes were dated by a clock that nobody had checked

**How it showed.** A replica started with a wrong clock while storage was out, and confirmed changes. Rules that were dated 40 days ahead judged no late reading, so 172 kPa raised no alarm.
A revocation that was dated an hour back withdrew the token's confirmed actions.

**Cause.** A process that reaches no storage may answer that all is `unavailable`. The same test let changes through.

**Fix.** Every operator's change now waits until another server, asked after the request came, has vouched for the clock. That also covers a request that waited while the machine was suspended.
While storage is out the other replica is that server. A process that starts beside one that is in step takes its word, and raises a `clock` alarm if they differ.
Two that have both just started may check each other, unless the time is before what their disks show to have passed.

**Cost.** A change takes one more round trip. While storage is out, changes are refused if the replicas' clocks differ and neither has a claim to be right: both have restarted, or one has crept away.
No rule can choose between two such clocks. 
**No fix is possible** for two replicas that start from one wrong source while storage is out. In one history they start at once, 40 days fast. In the other they start 40 days later, with right clocks. Disks, readings and messages are the same.
To refuse in both would stop acknowledgements in an outage, and keep a restored network from ending a token. To date such changes afterwards would not help a list that is read meanwhile. `TestKnownIssueTwoReplicasThatStartFromOneWrongSourceDateChangesByIt`. The missed flood is mended, though: rules that are dated after the checked present, or after later rules,
judge late readings beside those before them. `TestRulesThatAreDatedAheadJudgeLateReadings`.

**Tests.** `TestWhileStorageIsOutOnlyAClockThatAPeerHasCheckedDatesChanges` and `TestAChangeIsRefusedUntilAnotherServerVouchesForItsDate`.

**What failed.** A peer's word alone was first enough for `in-step`. Two tests rightly hold that a process which has reached no storage takes no order for a sensor, so it now only lets the other changes be dated.

**An independent try** went through every route that changes something, the calls between shards, and the commands that sign at the root. It found three faults, now fixed:

- A retirement that another shard passed to a woken replica began by the stopped clock, and a silence from before it was `complete`. That replica now has its own clock vouched for too, at one more round trip. `TestAnOrderPassedToAWokenReplicaExcusesNoPast`.
- `levee tokens rotate` and `levee rekey` dated a token's end by the operator's machine, so a slow one withdrew confirmed actions. They now ask the control center. If it cannot tell, they go on and say so,
  since a stolen token must be ended in any case. The date is then no earlier than the last entry of the operator log, so nothing that is listed there is withdrawn. An entry that is ahead of the control clock is passed over, as a model tester of this fix pointed out. An unchecked control clock would not do, since a fast one lets a thief's actions stand.
  `TestTheRootDatesATokensEndByTheControlCentersClock`, `TestARootThatNoClockChecksEndsATokenAfterEveryConfirmedAction`.
  A root that can read no log cannot tell a slow clock from a right one an hour earlier, but it need not. With no checked clock it now marks the end as undated, and that voids nothing by itself.
  A control process that learns of it signs the time at which it did, as soon as it may date a change. The earliest such date counts. This also covers a root whose clock is fast.
  The cost is two new fields in revisions, which earlier releases pass over, and that what a thief does between the signing and the arrival stands. The command has not claimed to be in force by then.
  `TestARootThatCanReadNothingLeavesATokensEndToTheControlCenter`, `TestAnEndThatNoCheckedClockDatedCountsFromItsArrival`, `TestAnUndatedEndingVoidsWhatFollowsItsEarliestDating`.
- The fix itself stopped acknowledgements once the replicas had drifted 2 s apart with storage out. A first mend let them go on up to a minute apart. Now acknowledgements and notes go on at any distance, and after jumps too.
  They get the earliest date by the control clocks that is not before what the disk shows to have passed. While one clock is right that is never in the future, where it would drag the alarm's later records along. It can be early by as long as storage has been out.
  `TestClocksThatPartWhileStorageIsOutStopNoAcknowledgement`, `TestAnAlarmIsAcknowledgedWhileStorageIsOutAndTheClocksAreFarApart`.

**If storage shares the wrong source,** it vouches for the date, and only a sensor can tell. Until one is heard the two histories are again the same. To refuse would leave a network whose radios are out with no acknowledgement, and no way to end a token.
So the reply to an action on an alarm or a sensor, or to a note, is marked `date_unconfirmed` until the sensors have confirmed the clock, and the command and the console say so. That covers storage being out too. The log, and replies about tokens and rules, have no such mark.
`TestADateThatOnlyReplicasWithOneWrongSourceVouchForIsMarked`.

A slow source also dated a replica's record of being at work into the outage before, which a report then left out. Once the sensors confirm the clock, a spell that the monotonic clock dates otherwise is now deleted.
The report then has nobody watching in that time, as with any wrong clock. A restart before that keeps the spell. `TestASpellByAClockThatAllServersHadWrongHidesNoBreak`.
