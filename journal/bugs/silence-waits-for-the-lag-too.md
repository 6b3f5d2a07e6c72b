# A small cluster beside an outage alarmed a `lag` later than promised

**Found by** the drill `next-door`.

**How it showed.** The alarm opened 318 s after the node's return, and P138 promises 300. The manual and the drill had been changed to allow that.

**Cause.** A relay that has spent its budget needs up to five minutes to relay again, and the watcher then waited for the `lag`, so that what it relays can arrive.

**Fix.** It waits five minutes, or two slots and the `lag` if that is longer. The drill demands that again.

**Test.** `TestASmallClusterBesideAnOutageAlarmsWithinFiveMinutes`.
