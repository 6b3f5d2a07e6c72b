# A restart moved a token's end later, and its thief kept a token

**How it showed.** A token was rotated at a replica that was cut off and had no checked clock. The old token then added another at the twin. The first replica restarted before the cut healed, and the added token stayed good. A model tester of [the fix that caused it](c05-changes-dated-by-an-unchecked-clock.md) found it, on real processes.

**Cause.** When a process had learnt of an undated ending was only in its memory. After a restart it dated the ending from that start.

**Fix.** If its clock agrees with the date that the root gave, it saves a dating by that clock. A later start signs that one. At first it did so only if the ending had no dating yet, and the next tester had the twin date it too late. The saved one now gives way only to this process's own checked one.

That still let a restart move the end if the two clocks differed, or the root's change arrived over a minute late. So it now saves both dates, unless another process has dated the ending already.
A later start takes the later of them, since one may be slow. If that is after its own checked time, it came from a fast clock, and the other counts.

A model tester of that fix published a rotation long after its signing, at a replica with a wrong clock. Its restart then moved the end back to the signing, and withdrew a confirmed retirement. So once other servers have found the clock wrong, the date by theirs takes the place of both.

**Cost.** If both those clocks were wrong, one of them slow, and the process restarts before it is checked, the token's last actions may be withdrawn, as in 0.3.0. Their alarms ask again. So may those since the signing, if one was wrong at a process that reached nobody.
A clock that is fast by less than the time until the restart makes the end late by that much. Nothing can tell that from the other clock being slow.

**Tests.** `TestARestartDoesNotMoveAnUndatedEndLater`, with each clock an hour off either way, and `TestAWrongClockAndItsRestartDoNotMoveAnEndBackToItsSigning`.

**No fix is possible** for what is left. In one history the root's clock is right, the replica's is 30 s fast, and the ending arrives at noon. In the other the replica's is right, and an ending that was signed at noon arrives 30 s later.
The replica is cut off in both, saves the same two dates, and restarts a minute after noon with a right clock. An action that its twin took 20 s after noon must be withdrawn in the first and stand in the second, and every disk is the same.
Two slow clocks look just like an earlier ending. A monotonic clock would tell, but it does not outlast the machine's restart.

**Still open,** as `TestKnownIssueAnEndThatAFastClockDatedLetsALaterActionStand` and `TestKnownIssueAnEndThatSlowClocksDatedWithdrawsAnEarlierAction` show.
