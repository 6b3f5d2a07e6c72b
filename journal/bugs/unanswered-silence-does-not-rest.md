# An unacknowledged silence asked again too soon

**Found** by a model that tried to break the fixes to alarms.

**Seen.** A silence alarm that nobody had acknowledged asked again after 110 s. Its place had been shown, so it should have rested for five minutes.

**Cause.** The rest held only for sensors that had fallen silent before the ask.

**Fix.** It also holds for later ones within a radio range of those that were counted. An acknowledgement ends it, so they then ask at once. A cluster elsewhere in the alarm's km does not rest, and nor does growth by a quarter.

**Test.** `TestAnUnansweredSilenceRestsBeforeItAsksAboutTheSamePlace`.
