# A repeated acknowledgement was logged twice

**Found** by a model that tested alarms, with a clear between the two tries.

**Cause.** A repeat was kept after another sort of action on its subject, since it then changed something. For an alarm that is untrue: a repeat covers only what its first try did.

**The fix.** To acknowledge and to clear count as one sort.

**Test.** `TestARepeatedAnswerToAnAlarmIsLoggedOnceWhateverAnswerCameBetween`.

**A model that checked a record of requests** found that the reply to a repeated note or acknowledgement had the repeat's date, and that a note repeated at another shard got a second kept answer. The reply is now the log's entry, and a note with a request id first collects the other shards' records, which costs it a round of calls. A first fix did that only for a note that keeps an answer, and a second such model found the plain note's date wrong. `TestARepeatIsConfirmedAsItsFirstTry` shows it.
