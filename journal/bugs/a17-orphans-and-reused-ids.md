# A17: an announced alarm never ended, and an id passed to another alarm

**How it showed.** Two shards that were out of touch each announced half of an outage. Afterwards one half got no `closed` and no `merged`. And a replica with a new disk gave a new alarm the id of an old one, and renamed it later.

**Cause.** The story is replayed from the records as if all had been known in time, so it had never announced the second half. An episode's number was its position among those that had been read.

**Fix.** The sender [remembers its last word](a14-webhook-after-withdrawal.md). An alarm that it has announced gets a `merged` if another now includes it, and a `closed` if every shard has answered and none has it.

The record that opens an episode gives its number. A process that can read none of the subregion's holders, and is not level with every replica, takes the time in seconds instead of the next number.
An episode that was opened under two numbers has the second in `includes`, and answers to both. Records with no number count by position, so stored alarms keep their ids.

**Cost.** A new optional field in a record. Some ids end in ten digits.

**A second fix.** A replica that was cut off counted on for 30 s, and one on an old disk counted on from holders that were as old. A model tester saw `control-down-0-1` used twice in that way. Holders cannot show what a silent replica has written.
So a process now counts on only while it hears every other replica, and has been level with it since its last silence. All ids that are given while a replica is down therefore end in ten digits.
`TestReplicasThatCannotHearEachOtherGiveTwoAlarmsTwoIDs`, `TestAReplicaOnAnOldDiskReusesNoIDThoughItsHoldersAreAsOld`.
A replica still counts on in a cut's first second. By the time of a separate episode the other has stopped counting: `TestAnAlarmRaisedAsACutBeginsKeepsItsID`.

**A third fix.** If every disk that had an alarm's record was lost or put back, as after a restore, the network could not tell that from a history without the alarm, and counted on. But a replica loses records only when it starts, and counts grow more slowly than seconds.
So the count goes on from the network's age at the latest start of any replica, which each knows from the others' signs of life. Replicas still agree on the next id without a word about it, which they would not if every id named its own time.
The cost is that numbers jump after a control process has started again: `node-down-2-1` may be followed by `node-down-2-86401`. A start in the network's first 15 s counts as its beginning.
`TestNoIDIsUsedAgainOnceEveryDiskIsPutBack`, `TestNoIDIsUsedAgainOnceItsOnlyDiskIsLost`.

**Tests.** `TestWhatLateRecordsUndoIsCorrectedOnce`, `TestAReplicaThatCannotReadTheRecordsReusesNoID` and those in `alarm/number_test.go`.

**An independent try** read the numbering before the third fix, and found nothing new.
