# A small cluster beside an outage alarmed a `lag` later than promised

**Found by** the drill `next-door`.

**How it showed.** The alarm opened 318 s after the node's return, and P138 promises 300. The manual and the drill had been changed to allow that.

**Cause.** A relay that has spent its budget needs up to five minutes to relay again, and the watcher then waited for the `lag`, so that what it relays can arrive.

**Fix.** It waits five minutes, or two slots and the `lag` if that is longer. The drill demands that again.

**Cost.** None was found. In 40 simulated floods with a third of the usual transmit budget, a node came back beside one that stayed dead, and no alarm opened about the living.

**Test.** `TestASmallClusterBesideAnOutageAlarmsWithinFiveMinutes`.
