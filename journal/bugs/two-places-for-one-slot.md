# A sensor that gave two places was sought only from one

**How it showed.** In the drill `contradict`, seed 61207, a captured sensor gave km 0.590 and km 0.500 for one slot. It took its next reading across the border, and for 2 s a stream called that part `complete` without it. A model that played the drills found it.

**Cause.** A track kept one place for a slot, and chose the western one so that the order of arrival did not matter. That is as in 0.4.0.

**Fix.** A slot with two versions places its sensor nowhere. The silence after it is charged to the sensor's whole reach, and it narrows no other silence, before or beyond a digest. That takes one spare bit of a stored fix.
A proof lists such slots, which can only add gaps. Older proofs list none, and verify as they did.

Seeking from every place given was not taken. A page keeps only 32 versions, so a replica that reads segments would know fewer places than its twin.

**Upgrade.** A store from 0.4.0 lacks the bit. Its first start sets it from the pages in which a run begins or ends, and from the segments whose entries say that they are disputed.
Reading every segment would make that start grow with the network's age. Asking the page at query time would slow every old gap.

**What 0.2.0 sealed.** Its entries do not say so. But it accused each such sensor in an office log, and those records never expire. So the first start also reads the slots in which an accused sensor's runs begin and end.

**What had expired** cannot be read. The first start takes every expired last place for disputed, unless the sensor cannot move and the place is in its home. That can add gaps to the oldest minutes that are kept.
Both were tested on ledgers made to look old, and not on stores of the real releases.

**Tests.** `TestASensorThatGivesTwoPlacesIsSoughtFromBoth`, `TestTheSilenceAfterTwoPlacesIsAGapAndProvable`, `TestAStartThatReadsADisputedEntryMarksItsSlots`, `TestTheFirstStartMarksADisputeThatTheSecondReleaseSealed`, `TestAPlaceThatExpiredBeforeTheUpgradeRulesOutNothing`.
