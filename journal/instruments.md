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

## What it costs

One shard of 16 subregions with 50 sensors each shared three cores with its clients, on a machine that others had loaded. These are single runs. A client asked for the alarms and for an answer about sensors 17 times a second.

| Load | A post: typical; p99 | A list of alarms: typical; p99 | Sensors `unavailable` |
|---|---|---|---|
| None | | 1.2; 3 ms | 0 of 276 |
| 3,000 instruments, each posting by itself once a minute | 6; 153 ms, on a disk that others were syncing. In memory, 4; 11 ms | 1.1; 4.5 ms | 0 of 782 |
| 10,000 of them, on `storm-cellular` | 311; 585 ms | 1.8; 10 ms | 0 of 132 |
| A month of 3,000, which is 130 million readings, in 258 s. The stores were in memory, and the cores full | 227; 457 ms for 43,200 | 78; 261 ms, before the change below | 0 of 1,435 |

In one more run of the second load, another network had the disk's syncs at about 180 ms. A post then took 1.1 s, and 3 of 823 answers about sensors were `unavailable`. I did not trace those, and saw none in 208 without posts.

With the 130 million, a control process restarted in 3.4 s, as it did with none. It had 37 MB then, against 15 MB with no instrument declared, and its store had grown by 246 MB. The values were a smooth wave with little noise, so real ones may take more.
A month of one instrument came as CSV in 0.15 s, and 20 days of all, by the day, in 3.4 s. `levee feed` took two columns of a 223 MB file of three years through a gateway in 38 s, with 128 MB. Most of that is the reader's checks.

In the simulator, a standby on `cellular` had 4.3 million readings of one subregion to read. Its sensors were `complete` 13 s after the loss, and it had the readings after 38 s.

**Lists of alarms were slowed at first.** They compare the replicas' office logs, and a post was often on its way. At 50 posts a second their p99 went from 6 to 67 ms. The replicas now tell a digest of the other records apart, which gave the second row.

**One batch at a time** paid a sync for each 2,048 readings. Four now go together. I did not time that by itself.

## How it was checked

`tools/feed/compare_with_pandas.py` fed every numeric column of three public files: two TOA5 files of the COMPASS project, and the USGS's RDB file of the Kentucky River at Frankfort.
All 45 columns came back equal to what pandas reads. That is 319,338 readings, with 12,391 cells without a value and 331 slots without a row as gaps.

`levee campaign --posts` passed 330 seeds, 30 of them takeovers. No post was lost, even beyond the promises. It catches three planted bugs: a confirmation on one disk, a process that never doubts, and a pack that drops a batch.
It is a flag, since posts would make every saved seed another run.

## Given up

- Two replicas may confirm a post between them while storage is out, as they do an acknowledgement, since a gauge matters most when a tower is down. So a standby that reaches neither cannot rule out such a post, and answers `unavailable` until one is back.
- A list of alarms is whole only once the office logs are. A process that is still reading instruments' history marks them, though it has every alarm. To end that would double the comparer's states.
- Nothing expires, and nothing can be taken back.
- A stream asks its query again each second. The sensors' feeds would be far cheaper for many readers, and are made for another kind of row.
