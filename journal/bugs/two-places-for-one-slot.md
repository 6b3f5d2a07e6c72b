# A sensor that gave two places was sought only from one

**How it showed.** In the drill `contradict`, seed 61207, a captured sensor gave km 0.590 and km 0.500 for one slot. It took its next reading across the border, and for 2 s a stream called that part `complete` without it. A model that played the drills found it.

**Cause.** A track kept one place for a slot, and chose the western one so that the order of arrival did not matter. That is as in 0.4.0.

**Fix.** A slot with two versions places its sensor nowhere. The silence after it is charged to the sensor's whole reach, and it narrows no other silence, before or beyond a digest. That takes one spare bit of a stored fix.
A proof lists such slots, which can only add gaps. Older proofs list none, and verify as they did.

Seeking from every place given was not taken. A page keeps only 32 versions, so a replica that reads segments would know fewer places than its twin.

**Upgrade.** A store from 0.4.0 lacks the bit. Its first start sets it from the pages in which a run begins or ends, and from the segments whose entries say that they are disputed.
Reading every segment would make that start grow with the network's age. Asking the page at query time would slow every old gap.

**Limits.** The entries of 0.2.0 do not say so. What it sealed keeps its old answers until that replica is refilled from storage: `TestKnownIssueADisputeThatTheSecondReleaseSealedStaysUnmarked`.
A slot that had expired before the upgrade cannot be marked either. That bears only on the oldest minutes that are kept, until they expire too.

**Tests.** `TestASensorThatGivesTwoPlacesIsSoughtFromBoth`, `TestTheSilenceAfterTwoPlacesIsAGapAndProvable`, `TestAStartThatReadsADisputedEntryMarksItsSlots`.
