# A replica's stale last word stood at the webhook once it had lost its disk

**How it showed.** In the recorder's drill `leaders`, with seed 8101, one replica posted `closed` and the other, which had not heard, posted `eased`. The second lost its disk before it could correct that. The receiver took the alarm for open for good, while every list had it as closed.
A stale `closed` would have stood over an open alarm in the same way. The model that ran the check of the promises found it, and repeated it on real processes.

**Cause.** Only a replica's own disk knew what it had said. On a new disk it told the true story again under the old ids, which the receiver dropped.

**Fix.** A process records when it began on its disk, which it tells from a copy. Once it has told the story of an alarm from before then, it says how that stands under a new id: `closed` or `opened`, after `merged` if there was one.
A restore and an upgrade do not count, since the first tells the receiver again anyway and the second keeps its record.

**Cost.** One stored key, and one field in a stored word. After a replica is wiped, rolled back, moved or added, the receiver gets `opened` once more for each open alarm, and `closed` for each that closed in the hour before. That replica tells those alarms' further events under ids of its own.

**What is left.** A stale word stands if the alarm closed over an hour before the replica came back, and no other had anything to add. The same goes for [an alarm that only the lost disk knew](a14-webhook-after-withdrawal.md).

**Tests.** `TestAProcessThatLostItsDiskTakesBackWhatItMayHaveSaid`, `TestTheRecordOfDeliveriesBeginsAgainOnANewOrCopiedDisk`.
