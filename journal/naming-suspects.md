# Weights for suspects

## The problem

An alarm named the best set of relays and whoever had a hand in a quarter of their losses. Each loss passes three or four relays, so two or three
honest sensors were often named, and a refusing primary always brought its honest neighbour with it.

## Options

- **Name only the relay test's set.** It has nothing to say when the comparison raises the alarm, and it includes whoever pays a few nats. Not built.
- **A score for each node alone.** The relay just before a dropper scores nearly as high. Not built.
- **The probability that each node is a culprit, over all sets.** Built, by Gibbs sampling. A culprit explains its losses, and that clears the others who carried them.

The first version named only culprits in `masking` (154 of 154 names, 16 attacks), and 86 to 88% against relays that lie in their notes.

## What failed on the way

Each was found by an attacker or a unit test. Counts are of distinct names over half an hour, in two to six attacks.

| Fault | Seen as | Fix |
|---|---|---|
| An accomplice's false good word cleared a dropper | A unit test | One sensor's acquittals count for 7.6 nats at most |
| Twelve sensors invented sendings of their own and blamed one relay | The victim was named in 3 attacks of 4 | See below |
| Two culprits made a loss twice as likely as one | Neighbours of a spoiler were named: 4 of 24 names were right | The likelihood stops at what one culprit gives. 6 of 6 |
| One long chain kept the first of two equal suspects | Suspected then, and never shown apart from the last row | Twelve short chains in random orders |
| A refusing primary causes resends, which jam honest relays | 2 of 28 names were right | No relay is blamed while the primary is. 4 of 4 |
| Counting one loss for each node in 2 s, to allow for fades | 2 of 44 right for a spoiler, since the losses that it was spared fell on its neighbours | Taken out again (it is in 833ef65) |

**Framing** took three tries. Ignoring a note unless other notes lead back to the origin did nothing, since the framers were the origins. A flat cap of 8 nats on all that origins say
against one node stopped it, and also kept a real dropper from being named where every path has two hops. The cap is now 5 nats and 0.75 for each origin. In the unit model, 16 framers who each lie
once do not get a working relay named, and 24 do. No rule can do without such a number: enough captured sensors can say just what a dropper's honest neighbours would.

The weights are those of a model whose constants were set by judgement, and only the share of right names was measured. So no weight is shown above 0.99.

## Cost

A search of the relay test took up to 40 ms under the control process's lock, once a minute for each subregion under attack. Since it no longer picks the suspects, it is skipped while
the comparison holds the alarm open, or while the last culprits keep failing. In recorded attacks that cut the detector's time to a fifth.
