# An unacknowledged silence asked again too soon

**Found** by a model that tried to break the fixes to alarms.

**Seen.** A silence alarm that nobody had acknowledged asked again after 110 s. Its place had been shown, so it should have rested for five minutes.

**Open.** It errs towards asking. No fix has been tried, and the suite has no test.
