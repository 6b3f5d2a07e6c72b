# A rule with a long window was judged up to 30 s late

**Found** by a model that tested alarms, under `{above: 150, over: 1h}`.

**Cause.** To bound its cost, such a rule was tried only every 30 s.

**The fix.** Between those turns it reads only the newest readings, each second, and is tried at once if enough of them are beyond the limit to have met it. The alarms open within a second. A rule that is nearly met may now be read whole at each new high reading. Reading every such window each second was not tried: that is 12,000 readings a rule and subregion, under the lock.

**Test.** `TestARuleWithALongWindowAlarmsInTheSecondThatItIsMet`.

**The fix had a bug,** found by a model that tested the core. Margins were matched to rules by address, and rules are made anew once a sensor is retired. So every long window was read whole each second: with eight such rules, the lock was held 77% of the time, where it had been 7%.
They are now matched by their thresholds. `TestALongWindowIsReadWholeOnlyInItsTurnThoughSensorsAreRetired` shows it.
