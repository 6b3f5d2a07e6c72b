# W15: `--watch` skipped a second silence, and `--to` could mean tomorrow

**How it showed.** A sensor's second run of silence was not printed while its first was in the window. In the evening, `--to 4:00` alone listed the whole day.

**Cause.** Runs of silence were told apart only by sensor and subregion. An end without a start could lie half a day ahead.

**Fix.** A run is new unless it shares a slot with one in the last answer. An end without a start is the last such time, or one within the coming hour.

**Cost.** `--to` alone needs a date for a time that is over an hour ahead.

**Tests.** `TestWatchPrintsEachRunOfSilenceOnce`, `TestAWindowTakesTimesAsPeopleTypeThem`.
