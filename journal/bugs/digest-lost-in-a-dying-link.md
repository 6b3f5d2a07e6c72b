# A digest that went into a dying link was never passed on again

**Found by** a model that read the code.

**How it showed.** Only in a test of one storage node. It passed on a carried digest, its link was made anew, and it dropped the digest when that came again. If no other node was in reach, the band stayed unknown until the repair.

**Cause.** A node remembers the last 2,048 digests or more, to send each once. Nothing says that one has arrived, and a control process asks for them again only when it starts.

**Fix.** The node forgets them whenever it gets a new leader, as after any break. Sensors have their digests carried again while nobody answers them.

**Cost.** After a break or a change of leader, a digest may cross the link once more, within the same ration.

**Test.** `TestADigestThatWentIntoADyingLinkIsPassedOnWhenItComesAgain`.

## A link that keeps breaking

**Found by** a model that tested that fix. It cut the only linked node seven times for 12 s, and 9 of 66 alarming readings had not been carried out 150 s later.

**Cause.** A node dropped every digest that it was shown while cut off, and the first fix waited for a lost one to come again. But a sensor's repeats go only with spare budget, and meet the next break as often as the first try did. After four, the next may be five minutes away.

**Fix.** The node keeps what it is shown while cut off. A new leader gets those, newest first, and then what the node sent from 20 s before the last leader's last probe. It keeps 2,048, and sends 32 a second, which it shares with recalls. So it stays within what a control process takes from one node.

Alarming readings of 60 to 220 s that no answer showed, of 434 in six simulated seeds of that case:

| Asked at | Before | After |
|---|--:|--:|
| 260 s | 36 | 0 |
| 385 s | 26 | 0 |
| 600 s | 3 | 0 |

On real processes, that model's case left out 8 of 66 in both of two runs before, and none in one run after.

**Cost.** Up to 29 kB on a node's link after a break or a change of leader, if digests were carried. Trains still pass a node by once it has been cut off for two custody notes, and a restart empties its memory. Those digests wait for the sensors' repeats.

**Open.** With a restart near the end of each break, 8 of 81 alarming readings were not shown at 260 s or at 385 s, and all were at 600 s, in one simulated seed. The danger alarm was open at 260 s. No fix was tried: the node would have to store what it cannot check. See `TestKnownIssueANodeThatRestartsWhileCutOffForgetsTheDigestsThatItHeld`.

**Tests.** `TestAlarmingReadingsComeOutThroughALinkThatKeepsBreaking`, `TestANewLeaderGetsTheDigestsThatABreakMayHaveCost` and `TestALinkThatKeepsBreakingGetsEachHeldDigestBeforeAnyTwice`.
