# The log listed an enrolment before the retirement that it ended

**How it showed.** With one replica 1.8 s fast, which is in step, a sensor was retired there and at once enrolled at the other. The orders counted in turn, but the log had them the other way round. A model tester noticed it.

**Cause.** The order was dated after those before it. Its entry in the log kept the date of the clock that took it.

**Fix.** The home shard dates the entry after those that it countermands, and the reply has that date.

**Cost.** The date can be ahead by as much as two clocks that are in step can differ. Actions on different things are still listed by the clocks that took them.

**Test.** `TestTheLogHasASensorsOrdersInTurnThoughOneClockIsALittleFast`.
