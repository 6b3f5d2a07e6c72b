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

**After a cut.** A model that tested the fix cut one replica off for 90 s. In 3 of 17 runs, one of them on 0.5.0, it then gave a complete window silent gaps for a few tenths of a second, unmarked. Only a jump of the clock began the wait.
Now it also begins when a node that was gone for 5 s answers a process that lacked most of them. It lasts 15 s at most, and the mark follows. The cut's length is not added, since to the process a wide outage is a cut, and a captured node would gain that long.
The cost is that a part with silent slots is `unavailable` for up to 15 s after a wide outage too. Probing every node at once was tried, and made one with a full, narrow link count as down. A cut from only a few nodes begins no wait, or one node could begin it at will. `TestAReplicaBackFromACutBlamesNoSensorsForALogThatItHasYetToRead`.

**The limit never shrank,** as a model saw by reading. Each pause added to it, even after the logs had been read, and a clock that leapt 40 days and was put right left 40 days for every later wait. Time is now carried over only while a log is still unread, and a step back takes its length off. `TestAPauseThatHasBeenMadeUpForLengthensNoLaterWait`.

**One node could keep the wait going,** as a model that tested the fix found. With 7 of 12 nodes dead, each return of a far one began it anew for every subregion, and sound ones were `unavailable` in 386 of 632 answers. Each subregion now has its own wait, which a return begins only if that subregion's own node has been gone for 5 s too. One whose node never left has listed those gaps all along. `TestANodeThatKeepsReturningInAWideOutageHoldsUpNoSoundSubregion`.
