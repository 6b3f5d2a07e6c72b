# An honest proof failed, for want of a band beside its window

**How it showed.** A model tester of the clients stranded sensors, and let each be heard for a moment 145 periods after an alarming reading, so that only its band came. Proofs of windows in the silence after that reading did not verify.

**Cause.** The band says where the sensor was, and so bounds where its silence is charged. Outside the window such a slot was sought for only 128 periods, so the one report that told of it was left out.

**Fix.** A slot that bounds a silence, and is known only by a band that no segment has, is sought in reports of every date, as one within the window is.

**Cost.** A page is read for each such slot that is not sealed yet. A proof that was saved without that report stays unverifiable: ask for it again.

**Test.** `TestABandThatBoundsASilenceIsAMissingReadingUntilItIsSealed`.
