# A third search for wrong answers

The [second judge](second-judge.md) had found nothing at random, twice. So a model that had written none of Levee read the control center, the ledger, storage,
the logs, the API, the client, backups and moves, and wrote a test for each suspicion. Every fault below failed such a test first, but for the backup's plan, whose test came with the fix.

Sealing, summaries, filters and series were the favourites, and were sound: a slot that the ledger lacks is silent, so whatever loses evidence makes a gap.
The faults were all where that argument does not reach: what *excuses* a slot, what *accuses*, and what is copied at two different moments.

| Fault | How it comes about | Fix |
|---|---|---|
| A wrong `complete` | An enrolment was filed at the sensor's home, and a query waits only for its own subregion's logs. A replica that was behind on the home still excused the sensor next door | File it wherever the sensor can be (`88aff4b`). Waiting for the neighbours' logs instead would let a cheat's proofs hold up three subregions |
| An excuse voided for good | A replica heard the sensor before it read the enrolment | A Void says when the sensor was heard, and counts only if that was before the enrolment (`88aff4b`) |
| An honest node proven a cheat | After a rekey, the thief signs a batch in the *new* node's chain, and a backup that is not yet accounted for passes it on. The node owes every branch of its own chain, so it had "withheld" or "invented" rows | A replaced key accuses nobody (`25c46cd`). Refusing the batch would lose what a cut-off backup had confirmed |
| Revoking drops an acknowledged reading | The primary hides it and the backup is slow. The last fix had asked only whether the primary could be read | Refused while any backup has more (`fafd4fc`) |
| A revoked sensor's claims come back | The revisions are beside the store. If they are damaged, or older after a move, the logs are replayed without the revocation | The store keeps it too (`49a7133`) |
| An hour unavailable after a restore | Shards are saved one after another. A later one had the entry of a neighbour's segment, three subregions away, but not the segment | A process keeps the segment of each entry that it holds (`fafd4fc`): two more subregions in 204. Drafting it again would not give the same evidence segments |
| A restored node cannot catch up | It was rekeyed during the backup, whose plan was saved first | The plan is saved last (`2dca3eb`) |
| One captured sensor ends every Go stream | It gives one value from two places. The two rows compared equal | `km` is part of the order (`a614246`) |
| A Go stream stays `complete` with no server | After one lapse the timer stood still until the next label, and an `answer` came without one | An answer starts it too (`0f35cc4`) |
| A true proof does not verify | A silent sensor's last report had expired. The manual listed this as a limit | The proof carries the place (`c3c8266`) |
| The same, at a replica with an empty disk | It had read an interval's evidence before its readings. Found by the drills, in 5 of 1,431 proofs, as soon as they verified proofs | It leaves that evidence out, or refuses (`8bd4a70`) |

Also read, and sound: the excerpts that answers share, the probe's short path and its pacer, not waiting for a proven cheat's batches, datagrams' replay window, what a move deletes, and the simulator's remembered tags and signatures.

## What stays

- **A control process that is cut off from everyone answers a revoked token's queries.** It cannot know. Refusing all tokens there would lock the operators out in the partition in which they most need it,
  so the command names the processes that it did not reach. It once took changes from that token too, and [no longer does](void-revisions.md).
- Two faults that were listed here as read and not run, and the second judge's two doubts, were [run later](known-but-unrun.md).
