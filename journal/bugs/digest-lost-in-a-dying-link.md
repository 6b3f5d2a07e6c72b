# A digest that went into a dying link was never passed on again

**Found by** a model that read the code.

**How it showed.** Only in a test of one storage node. It passed on a carried digest, its link was made anew, and it dropped the digest when that came again. If no other node was in reach, the band stayed unknown until the repair.

**Cause.** A node remembers the last 2,048 digests or more, to send each once. Nothing says that one has arrived, and a control process asks for them again only when it starts.

**Fix.** The node forgets them whenever it gets a new leader, as after any break. Sensors have their digests carried again while nobody answers them.

**Cost.** After a break or a change of leader, a digest may cross the link once more, within the same ration.

**Test.** `TestADigestThatWentIntoADyingLinkIsPassedOnWhenItComesAgain`.

**It may be partial.** A model that tested the fix cut the only linked node seven times for 12 s. Then 9 of 66 alarming readings had not been carried out 150 s later, against 15 before the fix. With three cuts none of 33 was missing. Each is one run, and the cause is not traced.
