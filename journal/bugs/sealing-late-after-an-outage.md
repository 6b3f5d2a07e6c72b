# Sealing is late after a long outage, with a short `seal_after`

**Open.** It costs disk space and link time. No reading is lost, and no answer is wrong.

**How it showed.** In campaign seed 65002043, with `seal_after: 2m`, a reading from before a four-hour outage still had its original nine minutes after the repair. It had been logged again just after the repair, in a batch with fresh readings. The seed has passed since its [other fault](action-behind-a-backlog.md) was mended, but only by chance: sealing is as far behind.

**Cause.** Such a batch goes only once the newest intervals are sealed. A round seals the oldest first, one for each round trip, and here each of the outage's 480 periods is an interval. A segment also carries the whole signed reply to each challenge about one of its slots. A challenge spans up to 240 periods, so its reply is copied into many segments. They reached 90 KB a period, and after nine minutes on 256 kbit/s the round was at period 60.

With the default `seal_after`, an interval is an hour, and a challenge touches three at most.

**Not tried.** Sealing first what the deletion waits for, with several drafts at once. Narrower challenges would slow the verdicts on gaps. One copy of each reply would make a segment depend on another.

**Test.** `TestKnownIssueSealingIsLateAfterALongOutageWithAShortSealAfter`, which also wants sealing to catch up.
