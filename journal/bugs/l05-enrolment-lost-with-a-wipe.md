# L5: a wiped holder stood in for one that had an enrolment

**How it showed.** An enrolment was confirmed by two holders and one replica. One holder was wiped while the other and that replica were down. The other replica then said `complete`, and still excused the dead sensor.

**Cause.** An available answer reads the primary and a backup, and so meets any majority of the holders. The wiped node counted towards that as soon as it had been refilled, by a replica that lacked the order too. A holder's word that it had saved a record also outlasted its disk.

**Fix.** A control process keeps on its disk one batch that each holder has claimed. A holder that starts again without it is marked as wiped. The mark ends once the other holders have been read, or every process that could have written an order.
Until then the subregion is `unavailable` if another holder cannot be read. After a restart, a holder's word about an unconfirmed record counts only if its new claim bears it out.

**Cost.** A subregion is `unavailable` while one holder is freshly wiped, another is down and so is a control process. A control store has one new key, `Holders`, and proofs can give one new reason.

**A short rollback**, found by reading that fix, still gave a wrong `complete`. A disk that goes back to a time after this process last saved its record looks like a restart: the replica is sent just the same in both histories.
To distrust every restart would make a dead node's neighbours `unavailable` after any power cut that one replica does not come back from. So the fix is in the confirming. An enrolment now needs all three holders, or two of them and every replica that answers for the subregion.
Whichever replica answers then meets two disks that had it, so one that goes back unnoticed hides nothing. A replica's word ends with its link, and it is asked again.
The cost is that an enrolment gets 503 while a holder and a replica are both out. Tests: `TestAShortRollbackHidesNoConfirmedEnrolment`, `TestAnEnrolmentNeedsEveryHolderOrEveryReplica` and `TestAReplicasWordThatItHasAnEnrolmentEndsWithItsDisk`.

**Tests.** `TestAWipedHolderDoesNotStandInForOneThatHasAnEnrolment` and `TestAHoldersWordThatItHasAnEnrolmentEndsWithItsDisk`.

**An independent try** at wipes and rollbacks of the holders found that a replica with an empty disk noticed no wipe, not even the primary's, and could say `complete`. It looked at each first claim once, while its own copy was empty.
It now looks again as its copy grows, until it has had the records whole, and takes a backup that lacks a whole chain for wiped. A node that passes for a new start in every reply no longer costs a sync each time.
Tests: `TestAnEmptyReplicaTellsAWipedHolderFromOneThatWasAway` and `TestAnEmptyReplicaAnswersWhileItsTwinAndABackupAreDown`.
