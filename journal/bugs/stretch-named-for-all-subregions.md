# A stretch was named after subregions that it held only some of

**Found by** a model that tested the console.

**How it showed.** "Subregions 1-3 (Pump house)" sent a reader to the Pump house, which was only subregion 2.

**Fix.** Lists, the console, notes and rules say "partly Pump house". An alarm has `partly_in` for it.

**The webhook.** An event's id is a hash of its contents, so new words would have an upgrade post old events again. Each record now says whether it marks stretches, and an alarm's events do from its first such record on.

**Tests.** `TestAStretchThatHoldsOnlySomeSubregionsIsMarked`, `TestAWebhookEventMarksAStretchThatHoldsOnlySomeSubregions`.
