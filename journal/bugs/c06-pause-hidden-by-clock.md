# C6: a storage node's clock hid a pause, and so a cut from the radio

**How it showed.** A node was cut from its radio and paused for 5 s, while its clock was set back by as much. Its subregion was `complete` over 5 s after the cut, against the 3 s of promise 4.

**Cause.** The node timed its radio by its own clock, and saw no time pass.

**Fix.** The monotonic clock would mend this case but not a suspended machine, where that stops too. So the node holds its own time against the control center's. If that has gone on by over 0.4 s more than its own,
the difference counts as a pause. The control center gave its time once a second, and now also gives it with every probe to a node that is late or down.

**Cost.** A few bytes in those probes. A change of leader between replicas whose clocks differ ages the node's radio contact once by the difference.

**Test.** `TestAPauseThatANodesClockHidesHidesNoRadioCut`, with a step back and with a clock that stops.

**An independent try** went through relayed and queued probes, jitter and a control clock that steps, saw the test fail without the fix, and found nothing.
