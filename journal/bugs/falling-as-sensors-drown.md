# A flood was called falling as it drowned its sensors

**Seen.** With still water and the wettest 30% of the sensors drowned, 98% of series and 89% of alarms said `falling`. With rising water, a `rise` rule was not met.

**Cause.** One line went through all readings, as if the same sensors had reported throughout.

**Fix.** Rates compare like with like, or widen their margin: see [rates of rise](../rates-of-rise.md#sensors-that-drown).

**Tests.** `TestASeriesRateIsThatOfTheWaterAndNotOfItsSensors` and `TestSensorsThatDrownAreNoFall`.
