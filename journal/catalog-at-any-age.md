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

A storage node reads only the tips of its logs, and needed no change. A control process read one entry for each hour and subregion. Entries have chains of their own, so the checkpoint now says how far each chain has only adopted segments. At first a start read 16,384 of those, and the rest in the background, and counted no copy meanwhile. Now it reads none.

## Memory

An item takes 200 B, so ten years of a full shard would have taken 3.5 GB.

| Option | Verdict |
|---|---|
| Packed items | Not built. The hashes alone are 560 MB, and a start would still read every entry |
| Read old items from the office log | Not built. It is in order of filing, in a chain for each start |
| A table of the entries in the list's order, and blocks that are shelved | Chosen. It takes 56 B of disk for each segment |

A subregion keeps the eight blocks that it used last, and any with a draft, an unread segment or an open request. The others keep their marks and what the holders have shown, which is mostly one state for all.
A row is written at once, and an adoption only with the next checkpoint. So an entry that a start reads again, and the ledger lacks, goes back to unread.
A random test runs two networks, one of which shelves all that it can, and demands the same requests.

`go test ./internal/node/control/catalog -run x -bench TenYears -subregions 200` starts with 17.5 million segments in 60 ms and 13 MB. Blocks at hand can add 85 MB.

## A refill, measured again

`bench/empty/run.sh 3640 --subregions 3 --set retention=3650d --set layout.sensors=4 --set layout.length=20 --set layout.width=10 --set mobility.roam=10`, one run each on four cores of a busy machine:

| Build | Has everything | Live p99 meanwhile | Resident memory |
|---|--:|--:|--:|
| With shelving | 153 s | 102 ms | 666 MB |
| With short checkpoints too | 117 s | 33 ms | 192 MB |

The record of late arrivals, which streams had gained since the first measurement, noted every run of every old segment. Checkpoints sorted and wrote them under the lock, which was 61% of a profile.
Another 19% looked on the disk for chunks of tracks that had never been there. Both were mended at once. Beside a twin it takes 12 s.

## Expiry

Lists had a p99 of 300 to 750 ms in two runs that lay five minutes apart, which was that network's interval. Expiry clears 24 ranges of keys for each subregion, each after a look whether there is any.
After each range deletion, Pebble's next read sorts all those in its memtable again. Few keys are now deleted one by one, and so is every single key.
`BenchmarkExpireAnHourOfAShard` in `ledger` went from 380 to 53 ms, under the lock, once an hour. Those two runs were not profiled, so they may have had another cause too.

## What still grows

- A storage node that restarts lists all its copies again, about 13 MB at ten years, and proves them at 40 checks a second for the shard. So do all nodes if every replica restarts: 15 days at that pace. Nothing waits for old proofs.
- A search passes over a whole block. With segments of one period, a long backlog makes thousands in one: campaign seed 64550077 takes 147 s of CPU.
