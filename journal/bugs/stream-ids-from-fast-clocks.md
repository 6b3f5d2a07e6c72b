# A stream's id from fast clocks hid a backlog

**How it showed.** A model tester kept a stream's ids, and resumed from each at three processes. All servers were 60 s fast for 25 s while no sensor was heard, and a backlog came once they were right.
After a start with those clocks, 132 of 393 resumes lacked entries that no `missed` covered, up to 204 of 1,177. After a step, 87 of 411 did.

**Cause.** Arrivals and ids were dated by a clock that was in step, and with no sensor heard, the servers' word is enough for that. The ids then claimed a minute that had yet to come.
A reader also kept such a date as its floor, through later connections.

**Fix.** Dates wait until reports have fitted the clock, since its start and its last large jump. A floor in the future is dropped at the next connection. None of 825 resumes then lacked anything.

**A wrong guess.** I expected slow clocks to lose readings too. But a clock that is before what the logs hold is found slow at once.

**What stays.** Clocks that all creep ahead together while no sensor is heard never jump, so they still date ids. That was not tried.

**Tests.** `TestNoArrivalIsDatedUntilAFreshReportFitsTheClock`, `TestClocksThatStepAheadTogetherUnheardAreNotConfirmed`, `TestAReaderThatBeganByAFastClockKeepsNoFutureDate`, and the drills `resume-fast-boot` and `resume-fast-step`.
