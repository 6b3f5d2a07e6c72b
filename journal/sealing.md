# Sealing history

## The problem

`levee bench history` gave 72 B a reading in each of three storage copies and 80 B in each of two control replicas: 376 B, or 43 GB a day at
full size. An empty control process checked every tag again before it answered anything, 637 s for a month of two subregions. And a query about
an old window had the primary read its disk and sign, so six of them made live answers `unavailable`.

The last went first, and needed no new design. The control center has checked every row of its own copy, so the primary's signature added
only the detection of tampering. The audit now goes round the older rows instead. Detection takes up to an hour where it took one query.

## What a segment is of

Two shapes were weighed on paper, and only the second was built.

| | A run of one log's batches | A span of one subregion's ledger |
|---|---|---|
| Deleting a batch needs | Its own segment | The segments of every subregion that it speaks of |
| Digests of a neighbour's readings | Must be kept, since their rows are in another log | Vanish against their rows |
| A query reads | Several logs' segments, or a second store derived from them | The segment |
| An empty control process | Enters every reading again | Copies, and updates the tracks |

The second makes deleting harder and all else easier. What tipped it was that pages already add up by union, so a segment can be a
*difference*: what the pages say and the segments do not. That one rule covers the first seal, a late reading, a late verdict, and two replicas that disagree.

Replicas never talk, so nothing elects a sealer. Both may seal. A wrong clock can make sealing early, which loses tags but no reading, since deleting
rests on a check of content. It waits for the agreed time all the same.

## Where the list of segments lives

A list of its own would have needed its own anti-entropy, and its own argument for why an empty process knows of every segment before it says `complete`.
The office log has both. Its records are kept for good, though, and 24 a day for each subregion would be 1.75 million a year. So entries have a
chain of their own, which expires.

My first plan filed the entry and then sent the segment. If the sealer lost its disk in between, the entry would name a segment that nobody has, and
its window would be `unavailable` until it expired. So the entry comes last, and means "on all three".

An entry that the twin has not yet fetched would have made old windows flicker to `unavailable` every hour. A horizon now carries the time of the
newest segment that it relies on, and only unread segments up to that count. The times are compared only with each other, so no clock has to be right.

## Codecs

One hour of one subregion of `calm`: 24,046 readings. Best of 60 decodes, on a busy machine.

| Form | Bytes a reading | Decoding |
|---|---|---|
| The ledger's pages, 8 B a row, in Zstandard | 3.27 | 0.2 ms, without splitting into pages |
| Columns of differences in order of time, Zstandard | 3.66 | |
| Columns of differences by sensor, S2 | 2.68 | |
| **Columns of differences by sensor, Zstandard** | **2.31** | **0.4 ms** |
| Parquet (parquet-go, delta encoding, Zstandard, read as rows) | 2.54 | 5.1 ms |

Of the 2.31 B, values take 1.60, positions 0.50, periods 0.16 and sensors 0.06. Splitting the values into byte planes without differences took 1.20, because
the simulated noise is independent from one reading to the next. I expect real pressures to drift slowly, which favours differences, and kept those; that was not measured.
Parquet would open in other tools, but segments live inside a store, and `format=arrow` serves that need. These were throwaway tests, and are in no commit.

With the simulated radio in `storm`, six segments took 2.22 to 2.32 B a reading. With 20 reboots and 20 fades a day for each sensor, 15 readings of 144,000 were
lost, and their evidence took about 1.5 KB each: 2.42 B a reading in all.

## Evidence

Finding the reports behind a gap when sealing would have meant parsing seven logs. The check before deletion reads every batch anyway, so that is where a batch
that speaks of a gap, or falls in an alarm, is set aside whole. The check needs no tags unless a claim is missing from the segments, since a bad tag can only take a claim away.

At first queries decoded those batches along with the readings, and a proof carried all of an hour's. Once danger alarms kept a whole flood, that would have made
proofs of the very windows that matter too large. Evidence is now listed apart.

## What went wrong

- The round of checks went from old to new, and with short spans new segments came as fast as it went. It never came back to the first. It now goes backwards.
- The campaign found a primary `catching up` for good in several of 400 seeds. In the one that I traced, one replica had deleted a forked chain's last batches, and the other never heard: it had learnt of
  horizons only when an inquiry was refused, and it makes none while it waits for the primary. Expiry had hidden this, since each replica grants that itself. For the same reason
  a neighbouring shard never deleted the logs at its margin. Primaries now repeat their horizons.
- Two more of those 400 had so many segments that one check a heartbeat could not get round in time.
- The ledger's model test found that an expired period could still be read while the rest of its span lived.
- A backup is one control store. Taken between a segment's arrival and the next checkpoint, it had the only copy and, after a restore, never looked at it.
- A query for exactly the retention was always a few milliseconds too old, and `unavailable`.
- My first "cold" month took 8.6 ms because the query that waited for the restart had filled the store's own cache. The bench now reports the first query apart.

## Left as it is

Originals are chained, so an empty control process must read its four or five hours of them oldest first before it answers. That is 5 s for two subregions and 7.6 s for ten,
and will be minutes for 200. A shorter `seal_after` shortens it, at the price of the sensors' tags in proofs.

An empty storage node gets its segments only from a control process. Its neighbours have them too, but cannot tell which are wanted.
