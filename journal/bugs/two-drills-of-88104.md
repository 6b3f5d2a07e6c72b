# Two drills of seed 88104 on a starved machine

The drills shared 32 cores with the whole test suite, at a load of about 100. Both passed when played again on idle cores. [A third](bad-query-gets-503-by-an-unvouched-clock.md), `clock-in-outage`, failed there too, and is fixed. Neither of these two is traced, and neither has a test.

**`hubs`, P49.** A node that the drill had killed and restarted five times got the alarm "keeps failing for a moment", which counts ten troubles in ten minutes. It stayed open after the repair. Starvation may have added the other five.

**`resume-blind`, P282.** A resumed stream's `missed` named subregions for a span that no fault of the drill accounts for, three times. That errs on the safe side: the client is told to query more than it need.
It did so again with seed 95107, with only other drills beside it, so starvation is not the cause. That was at the last break, in which storage 3-5 come back from a cut, and `missed` went back to the start.
