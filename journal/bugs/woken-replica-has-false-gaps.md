# A woken replica gave a complete window false gaps

**Found by** the drills `retention`, with seed 66911, and `revocations`, with 66977.

**How it showed.** For a few seconds after a pause, a window that had been `complete` had silent gaps.

**Cause.** A query waits only for its own subregion's log. Every sensor of an unread log next door seemed silent.

**Fix.** After a pause, a part with a silent slot is `unavailable` until the logs that bear on it have been read. A node has 5 s to call and 15 s for its log, so that a captured one cannot prolong that.

**Cost.** A part with true gaps is `unavailable` for those seconds too.

**15 s was too short.** A model that checked its record of requests paused both replicas for 6 minutes, behind links of 256 kbit/s. A dense subregion's log took up to 55 s, and its neighbours listed false gaps meanwhile, unmarked.
A link that keeps up with its log brings a pause's worth in less time than the pause took, so the log now has that long and 15 s. A node that an alarm names still has 15 s. If a log is later still, answers with silent slots beside it have `Levee-Degraded`.
The cost is that a captured node can keep its neighbours' silent slots `unavailable` for that long after a pause, or a leap of the clock, and marked from then on.

**Tests.** `TestAWokenReplicaBlamesNoSensorsForALogThatItHasYetToRead`, `TestALongPauseGivesTheLogNextDoorAsLongToCome`, `TestSilentSlotsBesideAnUnreadLogAreMarked`.

**Open after a cut.** A model that tested the fix cut one replica off for 90 s. In 3 of 17 runs, one of them on 0.5.0, it then gave a complete window silent gaps for a few tenths of a second, unmarked. Only a jump of the clock starts the wait for the logs next door, as a simulated cut of five minutes confirms. No fix was tried. `TestKnownIssueAReplicaBackFromACutListsFalseSilentGaps`.
