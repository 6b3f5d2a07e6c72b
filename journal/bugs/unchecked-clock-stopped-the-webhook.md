# A wrong clock that nothing could check kept every alarm from the webhook

Found by a model that read the journal for what [an earlier fix](x-webhook-signed-by-a-wrong-clock.md) had left.

**How it showed.** A replica with a clock over five minutes off, and no server in reach to correct it, signed events that a Standard Webhooks receiver rejects. A test showed it. It was not run on real processes.

**Cause.** Rejections turned between the network's guess and the machine's clock, and both were the same wrong time. But the clock that matters is the receiver's, and each of its replies has a `Date`.

**Fix.** If that is over a minute from the machine's, it is the third clock in the turn. It dates only the signature.

**Not chosen.** Always signing by the `Date`. A proxy may have written it by a wrong clock.

**Cost.** Whoever can forge the receiver's replies can have a true event signed for a later time, and replay it then. Its id and its own times are unchanged.

**Test.** `TestEventsArriveThoughNoClockOfTheNetworkIsRight`.
