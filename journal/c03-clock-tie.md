# C3: one node that shared its error kept a wrong control clock in step

**How it showed.** A control process started ten minutes slow, and the first node to call told the same time. For 28 s it answered for an old window as `complete`, although the next node disagreed.
In campaign seed 2000889 a clock crept 3.2 s ahead while one of two nodes was wrong, and passed too.

**Cause.** The first vote gave a verdict, and a tie left the last verdict standing.

**Fix.** A tie is no verdict, unless the other control processes agree with the clock or the sensors heard are on time by it. If most of those sensors are early, no minority of nodes can put the clock in step.
A process without a verdict used to answer `unavailable` by its own clock whenever it was cut off. It now refuses if more speaks against that clock than for it.

**Cost.** A lone replica whose nodes are evenly split, with no sensor heard, refuses queries.

**Tests.** `TestOneNodeThatSharesItsErrorKeepsNoSlowClockInStep`, and the search in [C1](c01-suspended-control.md).

**What is left.** In an outage a control clock and every node that answers may stop or creep together. If no other replica is in step to say so, it takes most of the sensors heard, and so up to a period.
A quicker rule would let a few captured sensors stop every answer in an outage.

**An independent try** went through ties with two replicas that sleep together, and found no way to `complete`: that takes two fresh replies, which outvote the peer.
