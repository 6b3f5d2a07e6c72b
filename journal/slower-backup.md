# Does an answer need its slower backup?

## The problem

A part waits for fresh replies from its primary and both backups. At 25 shards, every narrow query waited for one of two slow machines.
If the quicker backup would do, one slow node in three would no longer count. Nothing was changed. These are the reasons.

## What the backups' replies are for

An honest sensor needs neither. Its slot has one version, and a slot that the ledger has not read is a gap.
They are for a captured sensor, which can give one slot a calm version and an alarming one. Once the calm one is read, the slot is accounted for.
Only a holder's reply can then show that the other was stored. A receipt needs the share of just one backup, so either backup may be the only honest holder.

## Arguments that I tried

| Argument | Why it fails |
|---|---|
| A batch reaches a backup only through control, so control has seen whatever a backup holds | It may have been the other replica, which passed the batch to the backup and died. A captured primary then leaves the batch out of its reply, and the quicker backup never had it |
| Wait for the twin in place of the slower backup | That is no help when the twin is dead, and that is when it matters. The leader also passes batches on before it has entered them, so its word would have to wait for its ledger |
| The primary is honest in nearly every case | The promises allow a captured primary with two honest backups. And a backup logs reports that come to it straight from sensors, which even an honest primary has yet to adopt |
| Have a receipt need both backups, so that any one may answer | This holds. But the slow node then delays every receipt, which brings resends, and one dead backup stops all receipts. That is the loop that [collapsed a flooded shard](collapse.md) |

## What it would have gained

Next to nothing. A subregion's backups are the primaries of the subregions beside it. So a query about a run of 16 subregions waits for 16 nodes as primaries, and for only two more as backups.

| Query, with 5% of nodes slow at random | Nodes: now; with one backup | Chance that it meets a slow one |
|---|--:|--:|
| One subregion | 3; the primary and either backup | 14%; 5% |
| 16 subregions | 18; 16 | 60%; 56% |
| A shard | 202; 200 | 100%; 100% |

These are counted, and not measured. What does cut the tail is to keep a shard's nodes on few machines, so that a slow machine touches few shards.
