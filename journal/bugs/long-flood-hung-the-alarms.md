# A long flood delayed the webhook, and could not be acknowledged

**Found** by a model that tested alarms. After 800 acknowledgements of a flood in 100 subregions, events came 13 to 27 s late. Across two shards, every action on a long flood got 413.

**Cause.** Each event wrote the incident's whole story again, and each moment of that read all its events. An action sent the other shard the whole episode.

**The fix.** An episode sums its events up as they come. A story goes on from the last moment that has not changed, with the same ids. An action carries only the asks that it answers, and older reminders are covered without being listed. The same events now come after 3.3 s.

**What stays.** A start, or a record that is over 16 moments late, writes the story once: 1.4 s for 800 notices of 100 subregions, by `BenchmarkTellingALongFlood`.

**Events outgrew receivers.** Each listed every acknowledgement, so in the end a receiver would refuse them all. An event now has the latest 32 KiB, and counts the rest.
Its id still follows from the whole list, so nothing is posted again. A receiver that wants the earlier ones has them from earlier events, or from `/v1/alarms`. `TestANoticeOfALongFloodHasOnlyItsLatestAcknowledgements`.

The same sum mended a cleared danger's `history`, which lacked its end after more than eight asks: its replay had dropped the earlier acknowledgements.

**Tests.** `TestNewsOfALongFloodIsToldWithoutItsPast`, `TestATellerGivesTheSameStoryInWhateverOrderTheEventsCome`, `TestALongFloodIsAnsweredFromLittleOfIt`, and `TestTheHistoryOfALongDangerEndsWithItsClear`.
