# Sealing is late after a long outage, with a short `seal_after`

**Partly fixed.** It costs disk space and link time. No reading is lost, and no answer is wrong.

**How it showed.** In campaign seed 65002043, with `seal_after: 2m`, a reading from before a four-hour outage still had its original nine minutes after the repair. It had been logged again just after the repair, in a batch with fresh readings. The seed has passed since its [other fault](action-behind-a-backlog.md) was mended, but only by chance: sealing is as far behind.

**Cause.** Such a batch goes only once the newest intervals are sealed. A round seals the oldest first, one for each round trip, and here each of the outage's 480 periods is an interval. A segment also carries the whole signed reply to each challenge about one of its slots. A challenge spans up to 240 periods, so its reply is copied into many segments. They reached 90 KB a period, and after nine minutes on 256 kbit/s the round was at period 60.

With the default `seal_after`, an interval is an hour, and a challenge touches three at most.

**A second cause, fixed.** A round is due each period, and each began again at the oldest interval. The sensors' backlog kept adding to those, so for ten minutes the same 68 were sealed over and over, and the newest never. A round now goes on where the last was cut short.

These runs have two subregions of 20 sensors, an outage of two hours, `seal_after: 2m`, and a link of 256 kbit/s and 600 ms. Times count from the repair.

| | Every interval has a segment | The logs are back to their usual size | Segments of one subregion |
|---|--:|--:|--:|
| Before | 16 min | 17 min | 1.15 MB |
| **A round goes on (kept)** | 7 min | 17 min | 1.19 MB |
| That, and a small draft goes with its first check, which saves a round trip | 6 min | 13 min | 2.06 MB |

The last was dropped. Faster rounds cut a backlog into more segments, each with its own copy of the replies, and those are kept for the whole retention. Neither deletes the first minute's batches on time.

**Not tried.** Narrower challenges would slow the verdicts on gaps. One copy of each reply would make a segment depend on another.

**Tests.** `TestSealingReachesTheNewestIntervalsWhileABacklogAddsToTheOldest`, and for what is left `TestKnownIssueSealingIsLateAfterALongOutageWithAShortSealAfter`.
