# The catalog at any age

## The problem

With ten years of three small subregions, an empty control process fetched 5 of 3,640 days in 140 s, and live queries took 1.8 s. Each reply made the catalog walk all of a node's 262,000 copies, and each listing sorted them.

## Finding work

| Option | Verdict |
|---|---|
| A B-tree for each need of each holder | Not built: about ten insertions for each segment at a start, and their memory |
| Merging hours into days | Not built. It changes what storage nodes hold and sign for. It is the only way to bound the catalog's memory too |
| A word of marks on each item, and their union on each block of 256 intervals | Chosen. A search looks at 342 words and one block at ten years, and at one word if there is nothing to do |

`go test ./internal/node/control/catalog -bench Refill` gives 12, 15 and 17 µs a segment for 30 days, a year and ten years.

On real processes that was not enough: adopting a small segment then made 120 reads of the disk. With the ledger's new layout of history too, and a larger memtable, ten years take 80 s on four cores. The present is answered after 14 s, which go to the office logs' signatures. Live queries meanwhile had a p99 of 18 ms. That is one run.

## The round of proofs

Proving every copy in twice `seal_after` would be nine checks a second on each paid link at ten years. The pace now stops rising at 3,600 copies, so the round grows instead: 24 days for ten years. A node's own scrub finds rot sooner. The round is for tampering.

## Starts

A storage node reads only the tips of its logs, and needed no change. A control process read one entry for each hour and subregion. Entries have chains of their own, so the checkpoint now says how far each chain has only adopted segments. A start reads 16,384 of those, and the rest in the background. With ten years it opened in 0.5 s.

## What still grows

- The catalog keeps about 200 B of memory for each segment: 50 MB for these ten years, and 3.5 GB for a full shard's.
- A start still reads every alarm and action.
- A storage node that restarts lists and proves all its copies again, at 40 checks a second for the shard.
