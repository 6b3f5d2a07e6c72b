# A restart moved a token's end later, and its thief kept a token

**How it showed.** A token was rotated at a replica that was cut off and had no checked clock. The old token then added another at the twin. The first replica restarted before the cut healed, and the added token stayed good. A model tester of [the fix that caused it](c05-changes-dated-by-an-unchecked-clock.md) found it, on real processes.

**Cause.** When a process had learnt of an undated ending was only in its memory. After a restart it dated the ending from that start.

**Fix.** If its clock agrees with the date that the root gave, it saves a dating by that clock. A later start signs that one. At first it did so only if the ending had no dating yet, and the next tester had the twin date it too late. The saved one now gives way only to this process's own checked one.

**Cost.** If both those clocks were slow alike and the process restarts before it is checked, the token's last actions are withdrawn, as in 0.3.0. Their alarms ask again. If the two clocks differ, a restart still moves the end.

**Test.** `TestARestartDoesNotMoveAnUndatedEndLater`.
