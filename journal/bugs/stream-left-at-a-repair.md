# A stream left its replica at a repair, and never said `missed`

**Found** by the suite, on busy cores.

**Seen.** `levee query --watch` printed no `MISSED` after an outage that outlasted its window, in most runs when ten ran at a time.

**Cause.** A replica that was catching up had just begun to mark its labels as degraded. At a repair it is so for a moment, so the client moved to the twin, whose new stream had seen no outage.

**Fix.** That mark is for answers only, and not for a stream's labels.

**Cost.** None.

**Any other move** at that moment gets no `missed` either, and needs none: `missed` stands for what a replica cannot send, and the one that takes the id sends the outage's readings as late.
I tried to have ids name the parts that had long been `unavailable`, and to say `missed` for those. That broke the promise that a replica which can tell sends none, 108 times in the drill `resume-split` and 4 times in `resume`, so I took it out again.

**Tests.** `TestAFloodInsideAnOutageReachesTheEngineer`, `TestAReaderThatChangesReplicaAsAnOutageEndsGetsItsReadings`.
