# A small cluster beside an outage alarms a `lag` later than promised

**Found by** the drill `next-door`.

**How it shows.** The alarm opens 318 s after the node's return, and P138 promises 300. The manual and the drill had been changed to allow that.

**Cause.** A relay that has spent its budget needs up to five minutes to relay again, and the watcher then waits for the `lag`, so that what it relays can arrive.

**Why it is open.** A shorter wait risks an alarm about living sensors behind tired relays. That has not been measured.

**Tests.** `TestKnownIssueASmallClusterBesideAnOutageTakesOverFiveMinutes`. It and the drill both still demand the later time.
