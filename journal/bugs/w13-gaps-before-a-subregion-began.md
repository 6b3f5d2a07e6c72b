# W13: an added subregion had gaps from before it began

**How it showed.** An old sensor's silence was charged to an added subregion, even for times before that existed.

**Cause.** Silence was charged by speed and reach alone. The roster keeps each sensor to the subregions that there were when it was added.

**Fix.** Silence is charged only within that territory.

**Cost.** Proofs are now of version 3. Earlier ones verify under their own rules.

**Tests.** `TestAnOldSensorsSilenceIsNotChargedToAnAddedSubregion`.
