# A retired sensor's backlog in a stream's break was neither sent nor missed

**How it showed.** A model tester of the clients retired a stranded sensor, which measured 172 kPa and came back while the watch's server restarted. The watch never printed the reading, and no `MISSED` covered it.

**Cause.** After a break a reader asks again from its oldest gap. An excused slot is no gap, though it can still be filled.

**Fix.** When a part's `retired` count falls, the time since it first had one counts as a gap. The Go client, the console and a feed's link to another shard all do so.

**Cost.** A count also falls after an enrolment, and the next break then names a time in which nothing came. Parts count sensors and do not name them,
so a sensor's return is hidden if another of the subregion is retired, and falls silent, within the same break: `TestKnownIssueARetiredSensorsReturnInABreakIsHiddenByAnotherRetirement`.

**Tests.** `TestARetiredSensorThatIsBackIsQueriedAgainAfterABreak`, and the step *a retired sensor is back after a break* of `TestConsoleShowsNothingOldAsPresent`.

**Other options.** Taking every excused slot for a gap would give a `MISSED` at each break, for as long as any sensor stays retired.
