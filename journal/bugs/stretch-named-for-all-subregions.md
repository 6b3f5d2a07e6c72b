# A stretch was named after subregions that it held only some of

**Found by** a model that tested the console.

**How it showed.** "Subregions 1-3 (Pump house)" sent a reader to the Pump house, which was only subregion 2.

**Fix.** Lists, the console, notes and rules say "partly Pump house". An alarm has `partly_in` for it.

**What stays.** A webhook event's id is a hash of its contents. With the new words, an upgrade would post old events again, and so would going back.

**Tests.** `TestAStretchThatHoldsOnlySomeSubregionsIsMarked`, `TestKnownIssueAWebhookEventDoesNotMarkAStretchThatHoldsOnlySomeSubregions`.
