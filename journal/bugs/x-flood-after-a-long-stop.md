# After a long stop, a second flood hid under the first one's acknowledgement

**How it showed.** A model tester suspected it by reading, and a test confirmed it. The whole network stopped during an acknowledged flood, and started hours later in another. Nobody was asked.

**Cause.** A danger asked again only after a calm that was seen, or found in a backlog. With the sensors off there is neither.

**Fix.** A rule that is met asks again if its subregion's readings have resumed after 10 minutes without any, or three periods if that is longer, and nobody has been asked since.
It goes by the readings' dates, so it needs no record of the stop. It waits while the logs are being read, so a backlog that shows one unbroken flood asks nobody.

**Cost.** One flood that lasts through such a time asks once more. After a start, each standing rule reads up to an hour of readings once.

**Test.** `TestADangerAsksAgainOnceAfterALongTimeOfWhichNothingIsKnown`.
