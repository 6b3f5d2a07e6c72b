# A backlog had a sound clock called fast

**How it showed.** In the saved scenario `date-set-back.yaml`, both replicas of a shard called their clocks 35 minutes fast, 4 s after a power cut had ended. That lasted some 15 s, in which a process refuses queries.

**Cause.** A clock is fast if most of the roster is heard in a round, and hardly any of it in time. In those 4 s, 48 sensors of 80 had been heard, nearly all by old readings, since fresh ones take a period.

**Fix.** One round is enough only if most of the roster's first sendings were heard. Resent reports need two rounds in a row, so a fast clock is still found where every first sending is lost, 33 s later.

**Tests.** `TestOldReadingsThatComeFirstAfterAnOutageAreNotHeldAgainstTheClock`, `TestAClockIsFoundFastThoughEveryFirstSendingIsLost`.
