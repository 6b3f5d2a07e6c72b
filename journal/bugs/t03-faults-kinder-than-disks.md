# T3: `wipe` and `rollback` were kinder than a lost disk

**How it showed.** A model that searched for lost data saw that both faults kept `revisions.json`. So no drill on real processes could lose a token or a revocation. Nor could `skew-clock` stop a clock.

**Cause.** That file lies beside the store, and the faults took only the store.

**Fix.** `wipe` deletes it too, and `snapshot` and `rollback` copy it. Keys stay. `skew-clock --stop` came with [C1](c01-suspended-control.md).

**Cost.** A wiped process must learn its revisions again, as after a real loss.

**Test.** `TestALostOrOldDiskTakesItsRevisionsAlong`.
