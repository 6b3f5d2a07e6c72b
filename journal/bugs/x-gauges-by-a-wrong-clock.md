# A replica with a slow clock exported old pressures

**How it showed.** `/metrics` gave the pressures of an earlier two minutes as the latest, beside the label `unavailable`. A model tester noticed it.

**Cause.** The gauges' window came from the wall clock, and `/metrics` is served by any clock.

**Fix.** A process that would refuse a query leaves out the gauges of readings. It still gives the labels and the danger level.

**Cost.** Those gauges have a hole while no replica can tell the time.

**Test.** `TestGaugesGiveNoReadingsByAWrongClock`.
