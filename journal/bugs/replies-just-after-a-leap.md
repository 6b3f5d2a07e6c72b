# Some replies go by a clock that has just leapt

**Found by** the drills `suspended` and `tallies`, once each, with seed 1.

**How it shows.** A process woke with its clock 100 s slow. About 0.1 s later it gave `/readyz` a 200, and a fair query a 400 for beginning in the future. From 0.2 s on it gave 503. That breaks P41.
On starved cores, a list of the last minute's actions was empty just after a leap of 100 s ahead. It had `Levee-Degraded`. That breaks P27.

**Cause.** A clock that slept with its process shows no jump, so it stays in step until the first reply. Answers and lists waited for such a reply, but refusals and `/readyz` did not.
And a list or a report read the clock again for its window, after that had been judged and the request had waited for the other replica.

**Fix.** A call keeps the reading that was judged, and lists, reports and exports take their windows from it. A 400 for a window that ends at the present stands only once another server, asked after the request came, has agreed with the clock. Otherwise it is a 503 that quotes the cause.
After a stall of over 2 s, `/readyz` asks the time once.

**Cost.** Such a 400 takes 50 to 100 ms more, or a backhaul round trip with no peer. A process that reaches nobody gives 503 in its place.

**What is left.** A sleep that stops the monotonic clock too leaves no sign, so `/readyz` passes until the first reply, as a 200 that was sent just before the sleep would. Asking at every look would let callers with no token spend the backhaul.

**Tests.** `TestAWokenReplicaCallsNoFairWindowBad`, `TestAWokenReplicaIsNotReadyUntilItsClockIsVouchedFor`, `TestALeapAfterTheClockWasJudgedMovesNoWindowOfAList`, `TestAWindowThatBeginsInTheFutureIsBad`.
