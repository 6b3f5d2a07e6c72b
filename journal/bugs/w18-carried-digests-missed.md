# W18: a replica never got the carried digests that it had missed

**How it showed.** A control process that was down during an outage, or killed before its next checkpoint, showed silent gaps where its peer showed alarming bands, until the repair.

**Cause.** A carried digest is in no log, and was passed on only once.

**Fix.** Whenever a link to a peer has come up, and the process has caught up, it asks that peer for all the digests that it has of the subregions that it follows. They come a page at a time, and their tags are checked again.

**A power cut of every replica** still lost the digests since the last checkpoint, up to 30 s of them. Each load is now written and synced as it comes, and entered again at a start.
It is shown without waiting for the sync, or a frozen disk would hide a flood. So a cut within those milliseconds still loses that load, and its slots are silent gaps until their readings come.

**Cost.** One new message between control processes, and one sync for each load.

**Tests.** `TestAReplicaGetsTheCarriedDigestsThatItMissed` and `TestCarriedDigestsOutliveAPowerCutOfEveryReplica`.
