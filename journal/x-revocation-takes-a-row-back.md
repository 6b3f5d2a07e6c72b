# A revocation that one replica alone knows can take a row back

**Open.**

**How it showed.** The campaign found it [long ago](second-judge.md), and a model that audited the journal listed it again. One replica takes a revocation, and is cut off within a millisecond or so, before it has told anybody.
The other shows the sensor's next readings. Once the first is back it leaves those out, and counts the sensor in `retired`, until the other has heard of the order and told it how far it had read. If that one is dead, this lasts until it returns.

**Cause.** The order names positions in the logs. The replica that gave it cannot know that another has shown more.

**Why it is not fixed.** The readings were taken after the order, by a sensor that the operator has called captured. Waiting for every replica would let a dead one keep that sensor's subregion from ever being `complete`.
Taking the positions anew once storage has the order might do, but it changes what a stored revocation means, and was not tried. To repeat a revocation that was not confirmed, at the other replica, closes the hole.

**Test.** `TestKnownIssueARevocationThatOneReplicaAloneKnowsTakesARowBack`.
