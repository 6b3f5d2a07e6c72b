# Old bands kept new gaps from their challenge

**How it showed.** A captured sensor listed one false band a second for its own old slots. No honest reading that was lost in its subregion was then ever challenged, so none got its signed replies.

**Cause.** A challenge takes the oldest missing readings, within 240 periods, and there is one every 4 s.

**Fix.** After a challenge about old readings, the next is about the latest 30 periods, if any reading is missing there.

**Cost.** While new readings keep going missing, a backlog of old gaps is settled at half the pace.

**Test.** `TestOldBandsDoNotKeepANewGapFromItsChallenge`.

**Who found it.** A model found it while it bounded what a sensor may send.

**Old gaps.** A reading whose digest came over 30 periods late could still wait behind the cheat's for good. Each challenge about old readings now begins after the period in which the last ended, and the first comes round again at the end.
So a gap waits for one round at most. **Test:** `TestOldBandsDoNotKeepAnOldGapFromItsChallenge`.
