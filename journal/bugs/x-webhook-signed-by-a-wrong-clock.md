# A wrong clock made every webhook event look stale

**How it showed.** A model tester suspected it by reading, and a test confirmed it. A replica whose clock was known to be an hour off signed with that clock. Standard Webhooks receivers allow five minutes, so a lone replica's alarms never arrived, not even the one about its clock.

**Fix.** While the clock is known to be wrong, the timestamp is corrected by the others. Those can be the wrong ones, so each rejection turns from one time to the other.

**What stayed.** A wrong clock that nothing could check had no better time to give. That was [fixed later](unchecked-clock-stopped-the-webhook.md).

**Cost.** None while the clock is in step.

**Tests.** `TestEventsAreSignedWithTheTrueTimeThoughTheClockIsWrong`, `TestEventsArriveIfEitherTheGuessAtTheTimeOrTheMachinesClockIsRight`.
