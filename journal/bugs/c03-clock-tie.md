# C3: one node that shared its error kept a wrong control clock in step

**How it showed.** A control process started ten minutes slow, and the first node to call told the same time. For 28 s it answered for an old window as `complete`, although the next node disagreed.
In campaign seed 2000889 a clock crept 3.2 s ahead while one of two nodes was wrong, and passed too.

**Cause.** The first vote gave a verdict, and a tie left the last verdict standing.

**Fix.** A tie is no verdict, unless the other control processes agree with the clock or the sensors heard are on time by it. If most of those sensors are early, no minority of nodes can put the clock in step.
A process without a verdict used to answer `unavailable` by its own clock whenever it was cut off. It now refuses if more speaks against that clock than for it.

**Cost.** A lone replica whose nodes are evenly split, with no sensor heard, refuses queries.

**Tests.** `TestOneNodeThatSharesItsErrorKeepsNoSlowClockInStep`, and the search in [C1](c01-suspended-control.md).

**A clock that stops with every node that answers** used to pass in an outage until most of the sensors heard were early, for up to a period. A count of early reports alone would let a few captured sensors stop every answer.
But those cannot silence the others. So the clock now loses its verdict once three sensors have come early, and none in time for 4 s and three of the others' turns. The cost: if the honest sensors fall silent in an outage,
three captured ones stop the answers that much sooner. `TestAClockThatStopsWithTheOneNodeLeftIsFoundOutByTheNextReports`, `TestAFewSensorsThatAreDatedAheadPutNoClockOutOfStepInAnOutage`.

**What is left.** Until those reports come, a sleep that all the servers share cannot be told from no sleep. Clocks that creep behind together still take up to a period to show.

**An independent try** went through ties with two replicas that sleep together, and found no way to `complete`: that takes two fresh replies, which outvote the peer.

**Still open,** as `TestKnownIssueServersThatSleepTogetherWakeInStep` shows.
