# A cut-off process answered by a time that it had made up

**What went wrong.** While a wall clock stands or runs backwards, a control process keeps its own time going at half pace. One that had reached nobody since its start still took queries, since no server spoke against its clock. For 3 s after that clock was right again, windows and watermarks were 63 s in the future. The process reached no storage, so it vouched for no part.

**How it was found.** Campaign seed 65000360.

**The fix.** The monotonic clock counts as a witness. An unchecked clock that has lately lost over 2 s on it, beyond a quarter of the time passed, answers no query. One step back of up to 2 s passes as before.

**Test.** `TestAClockThatRunsBackwardsIsContestedUntilNothingIsAddedToIt`.
