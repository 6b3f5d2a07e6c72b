# Running the faults that had only been read

The journal had listed some faults as "read, not run", with a guess at their harm. An outside reading ran two, and both were worse than the guess. So all were run, or traced to a test.

| Fault | Run | Outcome |
|---|---|---|
| A rival batch brings a revoked sensor's claim in | The guess was "the part is `suspect`". With a replaced key it was `complete`, and from two subregions away it framed an honest node | Fixed, below |
| A thief and a captured backup stall a rekeyed node | One burst of 100 KB did it for good | Fixed, below |
| Expiry deletes a rival that a backup confirmed while it was kept behind | An acknowledged reading became a gap after 40 s, with every node up | Expiry waits an hour, or half the retention, for a holder that is behind. Real readings are older than that anyway, so a liar fills no disk |
| A second version stays hidden on a backup that is down | It does, until the backup returns. With one version the slot is a gap | Outside the promises: the primary is captured while its backup has failed |
| The manifest is renamed before it is synced | Plain in the code; no power was cut | It is synced first |
| A neighbour's junk or pushes stall a node; chains use up a log's room | | Ended by [rations](no-dead-ends.md) |
| A repeated action is carried out after a contrary one | `TestAnOrderThatWaitedIsDroppedAfterALaterOne`, `TestAClearThatWaitedLiftsNoLaterFlag` | Already fixed |
| A withheld gap has no witnesses | | Already fixed: they are sought in the logs |

## What came before a revocation

A revocation named a number in each chain, and whoever has a key of that log can sign another batch with any number.

| Way | Why not, or why |
|---|---|
| Count only slots before the revocation | The sensor chooses its dates, and could fill an old gap |
| List the sensor's claims in the revocation | No order and no chains to think of. But a captured sensor can add a claim for 30 B of junk, and every node keeps a revision for good |
| Refuse rivals | Receipts may rest on them |
| **Count a batch only if its hash leads to a named one** | Chosen. In an unforked chain that is still a comparison of numbers |

The price is that an empty process cannot tell until it reaches the named batch. It lists the batches that it has put off, on disk, and enters them at that moment. A proof cannot carry the whole
chain, so it lists the rivals among its batches, on the Authority's word like the positions.

A cheat could also open 24,000 chains in two days, and the revocation no longer fitted in a revision. Beyond 64 tips it names only batches with a report of the sensor that no other named batch has.
What is still too much is added by the rule that lets a late replica add its own positions.

## The rekeyed node's chain

The thief outgrew the new node's chain with old-key rivals, and no backup confirms a batch below a rival. I first meant to refuse old-key batches in the chain that the primary reports as its own. But the captured backup
learns the chain's id as early as the control center does. A replica that had been cut off during the rekey would take the rivals too. So the id itself names the key: 24 bits of tag and 12 of the key, which leaves 28 random.
An id of an earlier release has the tag once in 17 million.

That passed the reproduction, and a trickle of old-key batches in other chains still made 118 of 120 answers `unavailable`: the primary was always catching up, and its audit always behind. Now 0 of 120 are.
Neither waits for chains under an old key, and such a batch is no proof that a backup has more. A reading in one is a gap until it is read.

Reading that code showed one more. A backup that had not heard of a revision had its copies set aside as orphans, and they still counted as unread after the primary's own had come. If it then died, the subregion was `unavailable` until it returned.
