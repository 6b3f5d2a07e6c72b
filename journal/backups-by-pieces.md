# A backup is made of pieces, and shares them with the last

## The problem

Each backup copied every shard's whole store, which is 10 to 13 GB for a month of a full shard, and over a terabyte for ten years. With one of ten shards frozen, `levee backup` failed after 31 s and saved none of the other nine.

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | Outcome |
|---|---|
| Copy what is dated after the last backup | Wrong: late segments land in old hours |
| Share Pebble's table files by hash | Keys go by subregion and then by time, so a day's writes fall in 200 places of each table, and compactions rewrite the files around them. Two replicas have no file in common |
| Share segments by hash, and copy the rest | The rest grows with age too: summaries, catalog entries and alarms. The backup would also have to know every table |
| Cut the keys and values into pieces by their contents | Chosen |

## The design

A piece ends where the table or the subregion changes, and otherwise where a key's hash says so, on average after 256 KB. So a change alters one piece, and replicas cut the same history alike.
Larger pieces would rewrite more at the end of each subregion's history, and smaller ones would make more files: ten years of a full shard are about five million as it is.

The command sends the hashes that the last backup has. The process sends the other pieces, and the command makes hard links for the rest. So every folder is whole, there is no chain, and `rm -r` is all the pruning that is needed.

Every file is read back, the linked ones too. If one of those is bad, the command forgets it and asks again. Checking the earlier backup first would read everything twice, every day, for a rare case.
The price of links is that a sector which goes bad later harms every backup that shares it. `--full` shares nothing.

A shard that sends nothing keeps its store from the newest backup of the same era that has it whole. To the restored network that is only an old disk.

## Figures

`levee up calm --subregions 4 --past 30d --set replicas=1` on two cores, with `--full` and without in turn, 20 s apart:

| Backup | Written | Seconds |
|---|--:|---|
| Full | 188 MB in 759 pieces | 1.1, 1.5, 1.8 |
| The next | 2.7 to 2.8 MB | 1.1, 2.3, 1.0 |

The last was restored in 1.1 s, after the other five were deleted, and gave the same 432,809 rows. A whole day between two backups was not measured.

Both ends still read and hash the whole store, so a backup's time grows with age, though its bytes on the link and on disk do not.

## What failed

The first drill restored one fresh shard beside one with an older store, and the fresh one called its own saved readings lost time. Each process took the earliest date of a backup in any log that it follows, and it follows its neighbour's at the border. It now goes by its own subregions' records.
