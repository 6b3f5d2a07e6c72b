# A backlog from next door was never sent to its living holder

**What went wrong.** In two states a sensor kept readings from a subregion that it had left, though a node in its reach could have taken them. They stayed in flash until it walked back or a node was repaired.

1. **Behind a dead node. Fixed.** The sensor left the primary out for every queue, and not only for the dead node's. Readings from next door went to their two backups: the dead node, and one two subregions away. With that one dead too, they went nowhere.
2. **Under a primary whose backups are both dead. Open.** Such a primary's notes do not end the sensor's silence, and a silent sensor sends nothing that a cut-off primary has noted. If that one has died since, the readings are in no answer. Repairing either node should end it.

**How it was found.** By following [a hurricane's stragglers](../hurricane-full-size.md#the-stragglers) in the simulator. With two nodes dead, a few readings took over four hours.

**The fix.** For readings from next door, their primary takes the dead node's turns, and goes first if it is the node that answers the sensor.

**Tried for the second.** In `queues`, let a silent sensor send noted readings if `s.primaryAlone && q.Subregion() != s.subregion`. The test's readings then arrive, and one seed's longest delay falls from 276 minutes to 35. It came too late for the campaign and the drills, so it is not in.

**Tests.** `TestReadingsCarriedBehindADeadNodeReachALivingHolder`, of whose 40 cases 7 fail without the fix, and `TestKnownIssueNotedReadingsWaitUnderALonePrimary`.

**A fix to try for the lone primary.** In `Sensor.queues`, take logged readings also while `s.primaryAlone && q.Subregion() != s.subregion`. That cut one seed's longest delay from 276 minutes to 35. No campaign or drill has run with it.
