# A stream left its replica at a repair, and never said `missed`

**Found** by the suite, on busy cores.

**Seen.** `levee query --watch` printed no `MISSED` after an outage that outlasted its window, in most runs when ten ran at a time.

**Cause.** A replica that was catching up had just begun to mark its labels as degraded. At a repair it is so for a moment, so the client moved to the twin, whose new stream had seen no outage.

**Fix.** That mark is for answers only, and not for a stream's labels.

**Cost.** None. A reader that changes replica at that moment for another reason still gets the late readings and gaps, and no `missed`.

**Test.** `TestAFloodInsideAnOutageReachesTheEngineer`.
