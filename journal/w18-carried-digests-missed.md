# W18: a replica never got the carried digests that it had missed

**How it showed.** A control process that was down during an outage, or killed before its next checkpoint, showed silent gaps where its peer showed alarming bands, until the repair.

**Cause.** A carried digest is in no log, and was passed on only once.

**Fix.** Whenever a link to a peer has come up, and the process has caught up, it asks that peer for all the digests that it has of the subregions that it follows. They come a page at a time, and their tags are checked again.

**Cost.** One new message between control processes. Digests that came within 30 s before all their processes were killed together are still lost, and their slots stay silent gaps.

**Test.** `TestAReplicaGetsTheCarriedDigestsThatItMissed`.
