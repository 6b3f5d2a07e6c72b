# Rates of rise came from noise, or had no time

**How it showed.** In calm weather `levee series` gave up to 73 kPa a minute in its last row. An alarm's "fastest rise" was an old maximum with no time, and the report repeated rises that were chance.

**Cause.** Each interface had its own estimate, and none had a margin.

**Fix.** One estimate, in `internal/node/rate`: see [the comparison](../rates-of-rise.md).

**Tests.** `TestASliverOfAStepHasTheRateOfTheLastMinutes`, `TestAnAlarmSaysWhenTheWaterHasStoppedRising`, `TestNoiseIsNoRiseHoweverFewTheReadings`.
