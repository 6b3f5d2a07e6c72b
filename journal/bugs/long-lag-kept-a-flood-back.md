# With a long lag, a backlog's flood waited for the watermark

**Found by** a model that tested the core.

**How it showed.** With `lag: 10m`, a subregion was stranded through a flood of a minute. Its readings were rows within 20 s of its return, and the alarm came 400 s later.

**Cause.** The look at the present covers each rule's window, and the look at the past began at the watermark. Neither saw the time between.

**Fix.** A period has its first look after 18 s, the default lag, if the lag is longer. A share still waits for a backlog's calm readings, but not beyond the watermark. A danger that is found within the lag is an ordinary alarm, as before.

**Cost.** With a long lag, a period whose readings come slowly is judged more than once.

**Tests.** `TestALongLagKeepsNoFloodBack`, `TestWithinALongLagAShareWaitsForTheCalmReadingsOfABacklog`.
