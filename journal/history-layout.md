# History, laid out for its queries

## The problem

An hour's summary kept its 48 highest rows, and a calm hour has about 120 above 80 kPa. So the Authority's own query, any `below`, and any filter decoded whole segments, on one core,
under the ledger's lock. `bench/duckdb`, on 16 subregions and 30 calm days (138 million pressure rows), gave 0.06 of DuckDB's speed for a day above 80, 0.04 for a week,
and 0.02 for a sensor's month, which took 3.1 s. Two of its nine queries were refused. The ledger also kept every segment's id in memory, and read them all at each start.

All figures here are from four cores of a machine that others were using. The sensors, storage nodes and client ran on the same four.

## What limits the design

A reading may take 15 B in all copies, and five copies of its segment take 11.5. A control process must keep the signed bytes, for proofs and repairs.
That leaves 1.7 B on each replica, which is less than any second copy of the rows. So either the segment itself can be searched, or queries decode it.

## Layouts

A day of one subregion's pressures, in memory, on one core: microseconds for each hour, best of 15. Parquet is arrow-go's, with Zstandard, one file a day, and row groups
of 12,000 that are skipped by their statistics. Groups of 2,000 were mostly slower. The program is in the commit "Compare the blocks with Parquet in three orders", and the next removes it.

| Layout | Bytes a reading | Above 100 | Above 80 | Below 30 | 50 to 50.1 | One sensor |
|---|--:|--:|--:|--:|--:|--:|
| Parquet by time, dictionary | 2.85 | 57 | 131 | 133 | 121 | 123 |
| Parquet by sensor, deltas | 2.20 | 96 | 208 | 213 | 203 | 12 |
| Parquet by sensor, dictionary | 3.80 | 63 | 138 | 126 | 116 | 16 |
| Parquet by value, deltas | 3.22 | 6 | 18 | 37 | 21 | 267 |
| Parquet by value, dictionary | 3.63 | 12 | 19 | 25 | 10 | 177 |
| **Bit-packed blocks by sensor** | **2.28** | 50 | 46 | 67 | 42 | **4** |

Parquet by value wins every threshold, though its rows would still have to be sorted by time. As the segment it would take 16 B in five copies, and as a second copy 18.
The blocks take what the Zstandard columns did, so they became the segment's form. An index of about 0.6 B then covers what a scan does badly: summaries, each period's totals, a histogram,
counts by sensor and by cell, and the highest and lowest 0.25% and 2.5% of the rows. Beyond those tails a query returns 300 rows an hour or more, so reading 55 KB is about what it returns.
The stores of the month below took 2.3 B a reading on each storage node and 3.3 B on a control process, which is 13.3 B with two replicas.

Signed history cannot be rewritten. Segments of earlier releases get the index, and are repacked in memory for each scan: a sensor's month of them takes 1 s. A stored copy would pass 15 B.

## Result

`levee up calm --subregions 16 --past 30d --set replicas=1`, which has floods, outages and dead sensors, and `go run ./bench/duckdb -seed 35736 -random 50`. Median and worst of three, taken in turn, in milliseconds.

| Query | Rows | Levee | DuckDB | Speed over DuckDB's |
|---|--:|--:|--:|--:|
| Above 100, 30 days | 55,885 | 22, 27 | 123, 130 | 5.6 |
| Above 90, 30 days | 295,370 | 67, 68 | 280, 298 | 4.2 |
| Above 80, a day | 46,307 | 8.3, 8.4 | 31, 37 | 3.7 |
| Above 80, a week | 320,190 | 46, 58 | 115, 122 | 2.5 |
| Above 80, 30 days | 1,723,400 | 253, 256 | 477, 509 | 1.9 |
| Their counts | 16 | 27, 28 | 152, 164 | 5.7 |
| Hourly series | 11,536 | 24, 29 | 673, 719 | 28 |
| A sensor, a day | 2,880 | 3.4, 3.7 | 6.6, 8.7 | 2.0 |
| A sensor, 30 days | 86,400 | 51, 70 | 72, 74 | 1.4 |

The geometric mean is 3.8. DuckDB's counts and series compute every figure that Levee's have but the rates, so that all can be checked.
The 50 random queries had a mean of 1.9, and the worst 0.67. Another 80 (`-seed 3`, one round) had 2.3 and **0.40**. No answer differed.

`BenchmarkLongTrend -days 3650` gives monthly steps for ten years of 16 subregions in 1.1 s, one subregion after another, without HTTP. It has two sensors in each, since summaries are of one size. That ledger opens in 1.3 ms.

After the changes of [the second pass](#the-second-pass), three runs in turn with the build before, on four cores of another machine:

| Figure | Before | After |
|---|---|---|
| The nine: geometric mean | 3.87, 3.52, 3.58 | 4.17, 4.28, 3.68 |
| The worst of 30 new random ones | 0.56, 0.47, 0.57 | 0.56, 0.69, 0.56 |
| The hourly series, ms | 45, 68, 66 | 28, 40, 40 |
| A sensor's month, ms | 51, 60, 52 | 45, 62, 75 |

Each run had its own random queries. The host was starved in the last three of the six, and the last two were cut short. On a busy machine, 50 more had a worst of 0.19, which the last change mended, and next 0.43.
Another 60 after that (`-seed 7182`) had a mean of 1.9, a worst of **0.46**, and next 0.83. No answer differed.

Two misses:

- **A sensor's month takes 45 to 54 ms**, and should take 30. DuckDB takes 73. The store can only read a whole value, so that is 2,160 segments or 119 MB, read and checksummed for 0.2 MB of rows:
  65% of its 120 ms of CPU. Storing each segment in pieces should halve it, but slows every full scan, and changes what storage nodes, backups and refills share.
- **A series of some km with steps of a few minutes** can be just under 0.5 of DuckDB. Three fifths of it is the scan, at about 100 µs a segment with no vector instructions. A seventh fits a rate for each step, which DuckDB does not.

## What each change gained

Mostly single runs of requests in a loop, so only large differences count. The middle rows are from a past with 200 times the usual lost readings.

| Change | Query | Before, ms | After |
|---|---|--:|--:|
| The index, read ahead without the lock | A week above 80 | 2,854 | 263 |
| Blocks in place of columns | A sensor's month | 989 | 59 |
| A note keeps its sensor's nearest readings | A month above 100, with 1,015 gaps | 437 | 195 |
| The index answers between an hour's late pages | The same | 195 | 122 |
| Counts by period, sensor and cell, with 48 MB of block cache | A month above 129.5 | 96 | 27 |
| Pages decoded into pooled memory, cached summaries, and rows encoded on several cores | A month above 100 | 68 | 25 |
| A long answer stops counting as work on duty | A week above 80 | 79 | 46 |
| A second, short tail | A month above 100 | | Not seen: other costs hid it |
| goccy's encoder for series | 23,000 steps | 81 | 78 |
| No parallel reading within a piece of a long answer | A narrow range, 250,000 rows | 499 | 670: taken back |

## The second pass

| Change | Measure | Before | After |
|---|---|--:|--:|
| Positions decoded eight at a time, and headers without a cursor | `BenchmarkScan`, a kind of one hour, best of 8 | 54 µs | 40 µs |
| The last rate reads only its own rows, and a short series gets several cores | Two hours of 16 subregions | 51 ms | 15 ms |
| Steps written by hand, and their rates fitted on several cores | The hourly series | 66 ms | 40 ms |
| One iterator for neighbouring segments | A sensor's month | | Not seen |
| A segment is cached with its summary, for the gaps that end in it | | | Not measured alone |
| A series with its own limit counts only what is over | | | Not measured alone |
| A block's periods are kept for the next | A series of some km | | Its share of the profile stayed, since sensors roam: taken back |

## Earlier releases

Each of 0.1.0 to 0.4.0 ran five subregions with a spell of dead sensors. From 0.2.0 on they sealed that time and deleted its originals; 0.1.0 seals nothing.
Eight queries and series, of which 0.1.0 has four, gave the same labels, rows, gaps and steps after the upgrade, after another start, and from an empty control process.

## Wrong guesses

- I took sealed hours to be still. Each late denial makes a page, and then a further segment. The first version decoded every such hour whole, and then copied all its readings into the index.
- I took rows to be the cost. On a past with gaps it was placing them: a gap's km read a segment from each of three subregions.
- For a long time I blamed the pipeline for using 1.5 cores of four. The operator's token is on duty, and the gate halves the cores of other work while any on duty is expected. So a long answer kept cores from its own helpers.
- I changed a record's form while a store had the old one, whose checksum held, and the control process died. The checksum now includes a version, and a test pins the bytes.

## What still grows with age

A track has 32 B for each past silence of its sensor, in memory, and a start reads them all. If each of 40,000 sensors has one a month for ten years, that is 176 MB and 1.4 s (`BenchmarkOpenWithPastSilences`).
Twenty places read tracks, and `complete` rests on them, so they were not moved to the disk. A track now gives back the room that a backlog's holes took, which had stayed until the next start.
