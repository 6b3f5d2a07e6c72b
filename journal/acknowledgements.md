# An acknowledgement covers what was shown

## The problem

At 7cfea8b an alarm was acknowledged if any of its subregions was. "Node down in 14", once acknowledged, took in 15 or the whole radio without a sound.
Campaign seed 10066 was the same fault backwards: a cut-off process's alarm borrowed a neighbour's acknowledgement, and lost it when the two came apart.

## Options

Replicas have no consensus, so whatever asks again must follow from the set of events, in any order.

- **Every `Raise` after the acknowledgement asks again.** Both replicas raise the same trouble, and the second may come after a heal. It would ask twice. Not built.
- **The acknowledgement stores the time of the last ask that it saw.** An earlier ask, learned late, would count as seen: 140 sensors on the far side of a partition
  under an acknowledgement of 5. Not built.
- **It stores the asks themselves: cause, level and size.** A late ask is covered if it is no worse than one that was shown. Built.

An alarm is acknowledged only if each subregion's share is, so nothing is borrowed. Records of format 1 have no asks, and cover what came before them.

The first threshold for growth was half as many again. That lets 29 sensors drown unannounced beside 60, so it became a quarter, and at least three.

## Found on the way

Events replay by time, so an `End` from a fast clock would have swallowed every later `Raise`. New events now follow all of their kind that the log has.
Operators' actions were ordered so too at first, which would have let a `clear` that had waited at a stalled process close what was raised meanwhile.

The checker's rule that acknowledgements are kept had to change, since `acknowledged` may now go back to `null`. It accepts that only while the list is not
empty, and demands each entry of the list for ever.
