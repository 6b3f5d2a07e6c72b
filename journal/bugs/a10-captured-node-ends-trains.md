# A10: One captured node at an outage's edge stopped the carrying

**How it showed.** With honest nodes right behind it, 117 to 260 of 302 alarming readings never showed.

**Cause.** A relay that had used 40% of its budget ended a journey at the first connected node. Relays beside a node often have, and the node can see to it.
That limit was against junk, and is older than the stamps that now stop junk within a few hops.

**Fix.** Every digest goes on to the second connected node, under the limits that hold on the rest of its way. A tired relay drops only standbys there.

**Cost.** Relays between the first two connected nodes carry more during an outage. In `levee study sight --seed 82 --apart 10`, the transmit time went from 0.75% to 0.80% with the power out, and stayed at 0.78% with the links cut. As many readings came out.

**Tests.** `TestATiredRelayCarriesOnToTheSecondNodeAllButStandbys`. `TestACopyMarkedAsDeliveredCannotStopItsOriginal` had relied on the limit, and now looks for the original itself.

**An independent try** read the change and its two tests, and found nothing.
