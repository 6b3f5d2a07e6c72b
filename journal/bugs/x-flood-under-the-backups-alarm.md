# After a restore, a new flood hid under the backup's alarm

**How it showed.** A backup was made during an acknowledged flood. That ended, and the webhook heard `closed`. The network was lost, and restored during a second flood. Nobody was asked, and nothing was posted. A model tester of the operator's tools found it, on real processes.

**Cause.** The restored store had the alarm as open, acknowledged and told. Nothing doubted that, though the lost network had gone on with the same operators and receiver.

**Fix.** When a backup's store is first opened, each standing danger lapses, so it asks again if it is met. The webhook's record of what it has told names the era, so every open alarm is told again, under ids of that restore.

**A hole in that.** A storage node that survived brought the lost network's later records, which came after the lapse and undid it. A model tester of the fixes found it, on real processes.
So a danger that is met after a restore now asks unless someone has been asked about one like it since, whatever records come and whenever. A backlog is held to the same.

**Cost.** After a restore the receiver hears `opened` for each alarm of the backup, also one that then closes at once. In a network that 0.3.0 restored, it does so once at the upgrade.

**Two holes in the telling.** The recorder's drill `backup` showed them, under a rule that a second model had added. A notice that the backup had yet to deliver went out under the id that the lost network had used, and was dropped. So every id of a restored network now ends with its era.
And any notice that went out first counted as having told the alarm again. Only `opened` or `closed` does now. `TestARestoredNetworkUsesNoIdOfTheLostOne`, `TestALaterNoticeDoesNotStandInForTellingAnAlarmAgain`.
The next tester then had a survivor bring an alarm that had closed before the loss, and it was posted again as new. Those keep their ids: `TestAnAlarmThatWasOverBeforeARestoreIsNotToldAgain`.

**What stays.** An alarm that the lost network opened after the backup is on no disk, so nothing can close it at the receiver. That is [the known issue](a14-webhook-after-withdrawal.md) of an alarm that was lost with its disk.

**Tests.** `TestADangerThatABackupHadAcknowledgedAsksAgainOnce`, `TestASurvivorsAcknowledgementCoversNoFloodAfterTheRestore` and `TestEachRestoreOfABackupTellsTheReceiverWhatIsOpen`.
