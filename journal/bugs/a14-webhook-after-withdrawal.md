# A14: after a withdrawn clear, the webhook's last word was `closed`

**How it showed.** A revoked token's clear was withdrawn, and the alarm was open again. The receiver was not told, and did not hear of the next alarm either.

**Cause.** News was noticed by a count of the events that stand, which a withdrawal lowers. And the story had only become shorter, so it had nothing that was not delivered.

**Fix.** The count is of all recorded events, and a story's edition has a checksum. The sender stores its last *word* about each alarm, before and after each attempt. Where that is not the story's last, it sends a correction: here, `opened` again.
A process that starts while another shard is down tells its stories with what that shard had given, and not its own half alone.

**A failed try.** To send only what the new story adds is not enough. The receiver drops whatever the other replica has sent already, so a replica that was cut off kept the last word, and that was false. From a correction on, a replica
therefore salts that alarm's ids with what it has said, so that the notice after a new one is always new. A `merged` also depends on the ids of what it ends. A random test of two replicas with changing beliefs found both needs.

**Cost.** A stored note for each alarm, and two more writes for each event. After a correction, replicas that had said different things each tell that alarm's further events, under different ids.

**Left.** A replica that loses its disk [corrects what it can](x-last-word-lost-with-a-disk.md), but not an alarm that it alone knew, and nor can a restored network what was said after its backup.

**Tests.** `TestAWithdrawnClearReopensTheAlarmAtTheWebhookAndHidesNoLaterOne`, `TestWhatLateRecordsUndoIsCorrectedOnce` and `TestTheLastWordIsTrueWhateverEachReplicaBelievedBefore`.

**An independent try** read the corrections against restarts, refusals and merges, and found no false last word but the one that is left above. Nothing that survives knows what was said, and a receiver cannot be asked.

**No fix is possible** for that. In one history a replica is cut off, announces an alarm and loses its disk. In the other it is cut off, sees nothing and loses its disk. All that survives is the same, so it cannot name the alarm in one and not in the other.
A replica with a new disk could send an event that lists every open alarm, so that the receiver closes the rest. But no receiver that follows the manual acts on that, and its last word would stay false.
Nor can the replica close every id that it may have used: one that is cut off numbers by the second, and the receiver would hear of alarms that never were.
To announce only what is on two disks would keep a flood back when one process is all that is left. `TestKnownIssueAWordIsNotCorrectedOnceItsDiskIsLost`.

**Later.** Since `7a56c56a` a replica on a new disk lists the open alarms: `TestAReplicaOnANewDiskListsTheOpenAlarmsOnceAllAreInTouch`. What is left has `TestKnownIssueAnAlarmThatOnlyALostDiskHadGetsNoEndOfItsOwn`.
