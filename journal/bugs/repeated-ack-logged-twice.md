# A repeated acknowledgement was logged twice

**Found** by a model that tested alarms, with a clear between the two tries.

**Cause.** A repeat was kept after another sort of action on its subject, since it then changed something. For an alarm that is untrue: a repeat covers only what its first try did.

**The fix.** To acknowledge and to clear count as one sort.

**Test.** `TestARepeatedAnswerToAnAlarmIsLoggedOnceWhateverAnswerCameBetween`.
