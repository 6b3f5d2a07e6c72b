# Old bands kept new gaps from their challenge

**How it showed.** A captured sensor listed one false band a second for its own old slots. No honest reading that was lost in its subregion was then ever challenged, so none got its signed replies.

**Cause.** A challenge takes the oldest missing readings, within 240 periods, and there is one every 4 s.

**Fix.** After a challenge about old readings, the next is about the latest 30 periods, if any reading is missing there.

**Cost.** While new readings keep going missing, a backlog of old gaps is settled at half the pace.

**Test.** `TestOldBandsDoNotKeepANewGapFromItsChallenge`.

**What is left.** A reading whose digest comes over 30 periods late can still wait behind the cheat's, until that sensor is revoked. Its gap stays `undetermined`.

**Who found it.** A model found it while it bounded what a sensor may send.

**Still open,** as `TestKnownIssueOldBandsKeepAnOldGapFromItsChallenge` shows.
