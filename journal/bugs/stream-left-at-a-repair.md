# A stream left its replica at a repair, and never said `missed`

**Found** by the suite, on busy cores.

**Seen.** `levee query --watch` printed no `MISSED` after an outage that outlasted its window, in most runs when ten ran at a time.

**Cause.** A replica that was catching up had just begun to mark its labels as degraded. At a repair it is so for a moment, so the client moved to the twin, whose new stream had seen no outage.

**Fix.** That mark is for answers only, and not for a stream's labels.

**Any other move** at that moment lost the `missed` too, since only the feed remembered the lapse. An id now names the parts that have been `unavailable` for over 10 s, and since when. Whichever replica takes it says `missed` for what the window has passed, once the part is available.
A shorter lapse is left out, or every failure of a replica would cause a `missed` in a short window. Another replica sends its readings and gaps as late.

**Cost.** A reader that comes back to the same replica in an outage is sent that outage's entries again.

**Tests.** `TestAFloodInsideAnOutageReachesTheEngineer`, `TestAReaderThatChangesReplicaAsAnOutageEndsIsToldWhatItMissed`.
