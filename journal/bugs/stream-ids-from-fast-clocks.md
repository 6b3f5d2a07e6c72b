# A stream's id from fast clocks hid a backlog

**How it showed.** A model tester kept a stream's ids, and resumed from each at three processes. All servers were 60 s fast for 25 s while no sensor was heard, and a backlog came once they were right.
After a start with those clocks, 132 of 393 resumes lacked entries that no `missed` covered, up to 204 of 1,177. After a step, 87 of 411 did.

**Cause.** Arrivals and ids were dated by a clock that was in step, and with no sensor heard, the servers' word is enough for that. The ids then claimed a minute that had yet to come.
A reader also kept such a date as its floor, through later connections.

**Fix.** Dates wait until reports have fitted the clock, since its start and its last large jump. A floor in the future is dropped at the next connection. None of 825 resumes then lacked anything.

**A wrong guess.** I expected slow clocks to lose readings too. But a clock that is before what the logs hold is found slow at once.

**Clocks that creep.** If all creep ahead together while no sensor is heard, none jumps, and they still dated ids. That lost readings at a process that had restarted, as each does once it is put right, or at a twin that had been down.
An id now also holds the time of the last report, if that is over 2 s old, and such a process repeats everything since then.
Stopping all ids at that time would be simpler. But a reader of the same process would then be sent a whole outage's gaps at each break, and that process's dates never go back, so it needs none of them.

**Tests.** `TestNoArrivalIsDatedUntilAFreshReportFitsTheClock`, `TestClocksThatStepAheadTogetherUnheardAreNotConfirmed`, `TestAReaderThatBeganByAFastClockKeepsNoFutureDate`, `TestAnIDFromClocksThatCreptAheadUnheardHidesNothing`, and the drills `resume-fast-boot` and `resume-fast-step`.
