# Instruments' readings go in the office log

## The problem

No reading from outside the simulation could enter. A river gauge cannot be a sensor: the roster is computed from ids, has one period of a minute at most, and keeps values in tenths.
Yet a gauge needs all that a reading has: two disks before its confirmation, a way back after a lost disk, a takeover, a restore and growth, and a `complete` that no stale replica can give.
Thousands of instruments, each once a minute, make billions of readings a year. One file can bring years of them at once.

## Where the readings go

| Option | Why not, or why |
|---|---|
| Revisions | Every node of the network keeps every one in memory. Right for declarations, which have only what changes, compressed |
| A store of their own at the control processes, compared between replicas | A second replication, with its own quorums. A shard that lost both replicas would lose every reading |
| A third signed log for each subregion | The cleanest. But "two logs" is in the holders' claims, debts, probes, bounds, the comparison between replicas, backups and the wire format, and each would need its case again |
| Segments | They are fetched lazily, which is wanted. But they expire by the readings' age, and a gauge's file may be from 2014 |
| Records in the office log, as notes are | A start reads the whole log, each post keeps its signed batch for good, and sensors' answers wait for the log |
| **That, in chains of their own, with a table and packing** | Chosen. Confirming, copying, `Look`, backups and restores are untouched. Each of the three faults above takes one small rule |

The three rules:

1. **A chain's id says that it is bulk.** A holder's reply counts as read without those chains, so no sensor waits. They are fetched last, and pushed in the backlog's class.
2. **A post is read once,** into a table on the control disk, with a cursor for each chain. A start passes over the rest, as it does over segments' entries.
3. **Posts are packed,** and a horizon then deletes them, as it does expired entries.

Readings are a set, and a post only adds to it. So order, repeats, two packers at once and a crash at any step change nothing, and need no code.

## What could make an answer wrong

| Danger | Answer |
|---|---|
| A replica lacks a confirmed post | It has the doubt of a list of alarms, from a `Look` that began after the request. In doubt it lists no gap |
| A horizon deletes posts that a replica has yet to read. Its log then looks whole | My first idea was to wait a minute between pack and horizon, which proves nothing. The horizon names its packs, and a copy that lacks one is in doubt |
| A repeat finds its readings in the table, but the first try is on one disk only | A repeat is always filed and confirmed. It leaves out known readings only if every holder that is up claims the other bulk chains |
| A feed asks what the server has, and skips that | The same danger, so a feed keeps no state and sends everything |
| A device's clock stops, and it posts for one time for ever | The lowest and highest eight values are kept, which no order changes |
| A change of interval or start excuses the past | Refused |

A reading fills its nearest slot, and only two values for the very same second conflict. With exact times a LoRaWAN device would never be `complete`, and with one value for each slot a logger that speeds up in a flood would be `suspect`.

## Given up

- Two replicas may confirm a post between them while storage is out, as they do an acknowledgement, since a gauge matters most when a tower is down. So a standby that reaches neither cannot rule out such a post, and answers `unavailable` until one is back.
- Lists of alarms compare whole office logs. A process that is still reading instruments' history marks them, though it has every alarm. A second digest would end that, and double the comparer's states.
- Nothing expires, and nothing can be taken back.
- A stream asks its query again each second. The sensors' feeds would be far cheaper for many readers, and are made for another kind of row.
