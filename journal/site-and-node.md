# What can go on when a control site and a storage node are both out

A storm takes site A and storage node 3. At site B, `levee alarms` exits with 1, a backup with 3, and no spare near subregion 3 can be enrolled. Which of those refusals are needed?

**Lists and backups.** A record is confirmed on one control disk and one holder. A and node 3 may be cut off together and still running, and an operator there may have cleared an alarm or retired a sensor. B cannot tell that from two dead machines.

| Option | Outcome |
|---|---|
| Call the list whole | Wrong after that one partition |
| Confirm on two holders of three, so that any two have every record | B's list is then whole. But with one control process and one holder left, no flood could be acknowledged. That is the commoner case in a hurricane, and the worse |
| Call it whole after some time | A cut can last for days |
| Give all that is known, mark it, and say what to do | Kept. B judges the readings itself, so what it can lack of a danger that it has heard of is the acknowledgement |

**Enrolments.** An enrolment is the one record whose absence helps towards `complete`. Suppose that B and two holders could confirm it. Then B dies, one of those holders goes back a few seconds, the other is cut off, and A returns with node 3. A would excuse the sensor, and say `complete`. `TestAShortRollbackHidesNoConfirmedEnrolment` holds that.

| Option | Outcome |
|---|---|
| Have A distrust every holder that has restarted | Sound. But a dead node's neighbours would be `unavailable` after any power cut that one site does not come back from, which trades queries for an order |
| Refuse, and say what to do | Kept. The order holds at B at once, and a spare owes its slots from its first report in any case. So the crew need not wait |

None of these was built or measured, apart from the messages.

## When the site is back, and the node is not

In the hurricane a node dies for good, and a site then loses its disk. Lists stayed marked around that node for ever, with both sites up. By the code, any restart that keeps a replica away for over 3 s does the same.

I guessed that a node which had been dead for minutes could hold nothing new. But it can have come back to that site alone, confirmed an action and died again. `TestALongDeadHolderMayHaveEarlierActionsButNoLaterOnes` plays that, and all that are left see just what they see in the hurricane.

| Option | Outcome |
|---|---|
| Replicas promise not to count a long-dead node until another has heard it | Not built. A flood could not be acknowledged with only that node in reach, and a replica with an old disk would not know of its promise |
| Trust a replica that has kept its disk | Not built. It would end the mark after a plain restart or an upgrade. But a snapshot of a volume passes for the disk itself, so a short list could go unmarked |
| An order that writes the node off | Not built. It needs an end, for when the node returns, and replacing the node does the same |
| Call a list of actions whole if its window begins after every replica's start | Built. Whatever a running replica has confirmed is on its present disk. Alarms cannot go by this, since an earlier one may still be open |
| Say to replace the node | Built. `levee hosts apply` moves it to any machine that is left, and the marks end. `TestListsAfterAControlDiskAndAStorageMachineAreLost` does that on real processes |
