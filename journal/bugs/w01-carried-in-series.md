# W1: a series ignored carried digests

**How it showed.** A series was `complete` where its query was `suspect`, and showed no alarming band in an outage. A query's totals counted a carried slot twice.

**Cause.** Only the query read the carried digests. A carried digest ends a silence only in its own subregion, so the slot was also silent next door.

**Fix.** Series and queries walk the carried digests with one function. Totals leave a slot out of `silent` if it is listed with a band.

**Cost.** Proofs are now of version 3. Earlier ones verify under their own rules.

**Tests.** `TestACarriedSecondVersionMakesAStepSuspect`, `TestAStepCountsCarriedBands`, `TestACarriedSlotIsInTheTotalsOnce`.
