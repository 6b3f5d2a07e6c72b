# A revocation that one replica alone knew took a row back

**How it showed.** The campaign found it [long ago](../second-judge.md), and a model that audited the journal listed it again. One replica takes a revocation, and is cut off within a millisecond or so, before it has told anybody.
The other shows the sensor's next readings, and dies. Once the first was back it left those out under `complete`, and counted the sensor in `retired`.

**Cause.** One revision both locked the sensor out and excused its slots. The replica that signed it could not know that another would read on.

**Fix.** The order now only locks out. A second revocation excuses the slots from when nobody can read on unawares: every control process that follows the sensor's logs has the order, or every primary of those logs has.
In the second case the taker first reads the logs again and adds what it finds, which keeps the row. It may do so for 5 s after the order has left it, and the order is not confirmed until then.
A row that it misses is a gap until the other replica returns.

Revocations of one sensor have always added up, with the earliest first slot. So the order is an ordinary one whose first slot is `MaxPeriods`, and there is no new field.

**Cost.** A revocation takes two revisions, or more. With a replica out it is confirmed a few round trips later, and 5 s later if a nearby storage node is out too. In that case the sensor's slots are gaps until the replica is back, and stay gaps. In 0.5.0 the node's return was enough, but could excuse a row that the dead replica had shown: `TestKnownIssueARevokedSensorsSlotsStayGapsWhileAReplicaIsDead`.
A slot that falls due between the two revisions is a gap.

**After a restart.** The taker forgot that it was the taker, so the row became a gap; the test had allowed that. It now notes on its disk that it is taking an order, until that is known to have left it.
After a restart it reads the logs again if the note is there, and each primary's first word shows that it lacks the order. Its 5 s then begin once it has caught up, or another control process has the order. A revocation takes one more sync, and the store has the key `Revoking/`.

**With the primary out.** This was first thought impossible, and the taker read nothing again. But the other replica had passed the row on to the backups. Halfway through its 5 s the taker now keeps what those have. It still excuses no slot, since the primary may have more.

**No fix is possible** if every holder that has the row is out for the taker's 5 s. The order is then confirmed, and the primary comes back with readings that nobody alive has read. The dead replica may have shown any of them or none, and the rest must be ignored.
Nothing that can be read tells which, so a gap is the only true answer. To confirm only once the primary is back would let a dead node keep a captured sensor in. `TestKnownIssueARevokedSensorsRowIsAGapWhileTheOnlyReplicaThatShowedItIsDown`.

**A replica that was killed lost the row for good.** The batch went with its unsynced writes, which could be 30 s of them, and then nobody knew that it had been shown. The known issue's test now demands the row once that replica is back, and failed in one of its two cases.
A process that has a peer now syncs each batch as it comes, and a query waits for that. `TestARowIsSyncedBeforeItIsShown`.
At first it did so only while a peer was silent, but that takes 125 ms to notice, and a row could be shown and lost meanwhile.

That costs a sync for each run of batches, and some queries wait for one, or for 0.2 s if the disk is slow.
In two runs each of `levee bench storm --subregions 4 --rate 50 --for 40s` on three busy cores, a query's median wait stayed at 1.7 ms. Its p99 was 4.5 and 7.4 ms before, and 6.5 and 7.9 ms after. It was not timed at full size.
What is left needs a death within one sync. A stream, an answer that is already being written and a query that has given the disk up can each show a row just before its sync ends.
To close that, a batch would have to be on the disk before the ledger has it, so a slow disk would hold up alarms. That was not built.

**Not closed, by reading.** A reading that a captured sensor has dated ahead can be shown by the unaware replica, and fall among the excused slots. That needs the taker to miss its second reading of the logs as well.

**Excusing at the node's return was tried again.** The known issue went, but a part was then `complete` without a row that the dead replica had, which was dated 3 minutes ahead: `TestAPrimarysReturnExcusesNoSlotOfWhichADeadReplicaHasARow`. It was undone.
Excusing only after the last slot in the returned log was not built. It would fail in the same way if the node had lost its disk.

**Rejected.** Waiting for every replica would let a dead one keep the subregion from ever being `complete`. Reading again whenever a primary returns would let in hours of claims after a confirmed order. Taking only the chain that the primary wrote before it died would too: one that is only cut off keeps its chain, and a captured one can add to any.

**Tests.** `TestARevocationThatOneReplicaAloneKnowsTakesNoRowBack` and `TestARevokedSensorIsExcusedOnceNoReplicaCanReadOnUnawares`.

**Under steady load a query does not wait,** as a model saw by reading. The wait ends after `syncPatience`, counted until the newest batch is synced. In a flood a batch can arrive during every sync, so that runs out on a sound disk. With syncs of 50 ms and a batch during each, a test lost a row that a query had shown.
Two fixes failed in that test. With patience renewed at each finished sync, no query was answered while the batches came. With a wait only for the batches before the sync, the row was lost as before, since an answer has all that the ledger has when it is written.
So the wait would have to follow the writing of every kind of answer, at a sync or two for each query in a flood. That was not built. `TestKnownIssueUnderSteadyLoadARowIsShownBeforeItIsSynced`.
