# A flood among retired sensors raised no alarm during an outage

**How it showed.** The campaign found it, in seed 9100630: a carried band was shown, and then gone, once its sensor's retirement had been read. Tracing that showed worse.
If an operator took the sensors behind an outage for dead and retired them, a later flood there raised no alarm until the repair, though its readings reached the control center.

**Cause.** A carried digest of a slot that was not owed was dropped, [so that replicas would agree](../trains.md). But hearing a retired sensor voids its retirement, and only the logs could do that.

**Fix.** A carried digest voids it too, whichever of the two is known first. The void is an order, so every replica learns that the slot is owed.

**Cost.** Each retirement, and each digest that contradicts one, costs a pass over the carried digests, at most once a message or heartbeat.

**Test.** `TestAFloodIsSeenFromInsideAnOutageThoughItsSensorsWereRetired`.
