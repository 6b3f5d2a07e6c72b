# A retired sensor's backlog in a stream's break was neither sent nor missed

**How it showed.** A model tester of the clients retired a stranded sensor, which measured 172 kPa and came back while the watch's server restarted. The watch never printed the reading, and no `MISSED` covered it.

**Cause.** After a break a reader asks again from its oldest gap. An excused slot is no gap, though it can still be filled.

**Fix.** Once a part has had a `retired` count, every break names all the time since just before that. The Go client, the console and a feed's link to another shard all do so.

**Cost.** A stream over a subregion that has had a retired sensor gives a `MISSED` at each break, mostly for a time in which nothing came. That time grows for as long as the stream runs.

**Tests.** `TestExcusedSlotsAreQueriedAgainAfterEveryBreakWhateverTheCount`, `TestARetiredSensorsReturnInABreakIsNotHiddenByAnotherRetirement`, `TestEachBreakInAnotherShardsNewsSaysToQueryItsExcusedSlots`, and the step *a retired sensor is back after a break* of `TestConsoleShowsNothingOldAsPresent`.

**Failed try.** The first fix named the time only when a count fell. Its author noted that another retirement in the same break hides the fall. Reading it showed two more holes: a count also falls
after an enrolment, or in a window shorter than the period, and the time was then named at one break and forgotten before the one in which the backlog came.

**Other options.** Parts that name their retired sensors would still hide one that returns and is retired again within a break, and would change every format of an answer.
