# A rule with a long window was judged up to 30 s late

**Found** by a model that tested alarms, under `{above: 150, over: 1h}`.

**Cause.** To bound its cost, such a rule was tried only every 30 s.

**The fix.** Between those turns it reads only the newest readings, each second, and is tried at once if enough of them are beyond the limit to have met it. The alarms open within a second. A rule that is nearly met may now be read whole at each new high reading. Reading every such window each second was not tried: that is 12,000 readings a rule and subregion, under the lock.

**Test.** `TestARuleWithALongWindowAlarmsInTheSecondThatItIsMet`.
