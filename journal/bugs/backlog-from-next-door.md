# A backlog from next door was never sent to its living holder

**What went wrong.** In two states a sensor kept readings from a subregion that it had left, though a node in its reach could have taken them. They stayed in flash until it walked back or a node was repaired.

1. **Behind a dead node. Fixed.** The sensor left the primary out for every queue, and not only for the dead node's. Readings from next door went to their two backups: the dead node, and one two subregions away. With that one dead too, they went nowhere.
2. **Under a primary whose backups are both dead. Fixed.** Such a primary's notes do not end the sensor's silence, and a silent sensor sent nothing that a cut-off primary has noted. If that one had died since, the readings were in no answer.

**How it was found.** By following [a hurricane's stragglers](../hurricane-full-size.md#the-stragglers) in the simulator. With two nodes dead, a few readings took over four hours.

**The fix.** For readings from next door, their primary takes the dead node's turns, and goes first if it is the node that answers the sensor.

**The second fix.** Under a lone primary, a silent sensor also sends noted readings from next door. One seed's longest delay falls from 276 minutes to 35. That changes only what is sent. A node gives another subregion's reading a custody note and never a receipt, which takes the shares of that subregion's primary and of a backup, so the reading stays in flash.

**Tests.** `TestReadingsCarriedBehindADeadNodeReachALivingHolder`, of whose 40 cases 7 fail without the first fix, and `TestNotedReadingsReachALonePrimaryNextDoor`.
