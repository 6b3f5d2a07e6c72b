# A long `lag` refused `latest`, and kept the gauges calm

**Found by** a model that tested the clients and alarms.

**How it showed.** With a `lag` of 3 minutes, `levee latest` was refused, and 100 s into a flood the gauges were calm.

**Cause.** The default window was shorter than the least allowed. The gauges ended a `lag` ago, and so did a place's trend once one sensor was silent.

**Fix.** The default window is at least a period and the `lag`. Gauges and trends end no more than a period ago. The gauges' label and missing slots still end at the watermark.

**Cost.** With a `lag` of over a period, a scrape reads its window twice.

**Tests.** `TestALongLagMakesNoTrendOld` and `TestALongLagNeitherRefusesTheLatestReadingsNorEmptiesTheGauges`.
