# The attackers that the detector should fear

## The problem

`masking` picks its relays once, says nothing of what it dropped, and spends its whole budget. A detector tuned on it alone would learn to look for silence and greed.

## What was built

**`mask-and-lie`** is picked again every two minutes. It lets the honest sensor inside it choose a next hop, swallows the frame and fakes the acknowledgement, so its notes are
exactly an honest relay's. That is why no alarm rests on a relay's silence: in the end-to-end storm it would have been worth about a nat a drop against `masking`, and nothing against this.

**`mask-quietly`** also reads the detector's own odds, and keeps the loss of alarming first sendings at the ratio where no bet gains. It earns the right to drop by losing ordinary readings,
and spends it on the highest values, which it knows beforehand. Resends are not compared, so it drops all that it can of a victim's.

| Cover | Readings dropped in 30 minutes of seepage, of 605: frames | End-to-end |
|---|--:|--:|
| Ordinary readings, from the budget | 19 | 50 |
| And its own first sendings, one in eight, which cost no budget | 53 | 85 |

Those are 40 relays on three or four tuning seeds, before the leeway for water, which it also uses. Without the rule that leaves erratic sensors out of the comparison, it could skip every first sending.

## Not built

An attacker that reads the detector's wealth as it runs, from a captured backup's logs, could also spend the luck of the weather and about one threshold. That is some ten drops, once.
Its steady rate is bounded by the same ratio.
