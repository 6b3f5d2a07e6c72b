# What a flood's answer costs

## The problem

Query speed was tuned on answers of 300 rows. In a flood the example answer has 30,000, or 2.8 MB of JSON. It took 15 ms of CPU in a whole flooded shard, where sending it needs about 1.4.

- An answer of over 2 MB left the shared text. It copied each row into a reading of 40 B, and spelt it again. CSV always did.
- A block of 16 periods lost its text at every batch, several times a second. And a flooded shard's text would not fit the 40 MB that it had.
- gzip took 8 to 10 ms an answer, and had a share of the CPU. So a crowd got plain answers just when links were fullest.

Every figure here is from a 32-core Xeon at 2.3 GHz with a load average of 50 to 130. Those of one table were taken in turn. Between tables they differ by up to a half.

## Where it stands

The CPU of a control process for one answer, in ms, with 8 clients on loopback. The two networks had 32 flooded subregions, and shared 4 cores. These are medians (ranges) of seven turns of 0.8 s, whose bodies were not checked.

| Answer | 0.6.0 | Now |
|---|---|---|
| The example, as JSON | 9.1 (8.3-11.7) | 2.2 (1.9-2.4) |
| As CSV | 7.2 (6.2-8.3) | 2.1 (1.7-2.4) |
| As Arrow | 1.5 (1.2-1.7) | 1.4 (1.3-1.6) |
| As JSON, asked for with gzip | 10.7 (9.0-12.1), and nearly all came plain | 1.2 (1.0-1.4), 448 kB |
| As Arrow, asked for with gzip | Nearly all came plain | 3.2 (3.0-3.6), 336 kB |
| Seven minutes above a random bound from 80 to 95, as JSON | 1.6 (1.5-1.9) | 1.5 (1.3-1.7) |
| The same with gzip | Nearly all came plain | 2.5 (2.5-2.9), 287 kB |

The old code was already quick wherever it shared text, which was for answers of under 2 MB while their text fitted. With 200 dry subregions and a bound that 95% pass, the new JSON took 1.7 to 2.2 ms.
Small answers are no slower. In a calm network of 64 subregions, the commits on each side of the change took 153 and 152 µs for the example, and 143 and 136 for random bounds, in 21 turns each.

Of a JSON answer's CPU, about a half is the kernel's, a quarter writing the rows, and a twentieth copying them from the pages. Most of the rest is probes and `net/http`.

## The rows

An answer copies its rows from the pages, at 16 B each, while it has the ledger's read lock. It then needs nothing of the ledger's, so there is nothing to invalidate, and a slow reader keeps only its own memory.
Each value and place is spelt once for all answers, and the words between the numbers once for each subregion and hour. A row is then a dozen short copies, which take 12 to 18 ns.

We had meant to share the text itself, and write it without a copy. [That was built as a benchmark](flooded-answers-shared-text.patch), which keeps blocks in 48 MB under their own rows.
It times an answer's rows from the pages to one copy, in ms, in a flooded shard that goes on reporting, at 50 queries a second. The *mix* is the usual one: 40% examples, and the rest with one of 230 bounds.

| Rows are | Example | With shared blocks | Mix | With shared blocks |
|---|--:|--:|--:|--:|
| Plain | **0.75** | 1.33 | **0.79** | 1.31 |
| Compressed by the library at level 1 | 6.80 | 1.45 | 5.04 | 3.29 |
| Compressed by `deflate` | 4.11 | **0.93** | 3.27 | **2.17** |

**Shared plain text loses.** A flooded shard's text is 35 MB for each bound, so it comes from main memory, and is soon pushed out. Fresh text is still in the core's cache when the kernel copies it.
Compressed blocks are a sixth of the size and cost five times as much to make, so they are shared. They served 94% of the example's rows, and 51% of the mix's.

The old text of small answers went too. In a benchmark with warm caches that costs 3 µs an answer, and on real processes nothing that we could measure.

## gzip

A block is up to two minutes of one subregion, cut at the same times in every answer. It is found by its rows themselves, so a late reading, a second version or an expiry only leads to another block. It is kept the second time that it is asked for, in at most 32 MB.

Half of the mix's rows are in no block, so the compressor matters too. `deflate` has fixed Huffman codes, spells a number in one step, and looks for a match only where a number ends. For the example, in `BenchmarkFlood`:

| | `deflate` | The library at level 1 |
|---|---|---|
| JSON | 3.0 ms, 6.8 times smaller | 5.2 ms, 8.4 times |
| CSV | 3.1 ms, 6.0 times | 5.1 ms, 8.2 times |
| Arrow | 1.0 ms, 4.5 times | 3.2 ms, 4.7 times |

On a real answer, Arrow shrank 3.1 times to the library's 4.0. So a link carries up to a third more than the library would send, and a sixth of what it did once the share was spent.
Other text would grow under these codes, so lists and proofs still go to the library, with its share of the CPU.

Arrow has no shared blocks. Each would be a record batch, and a reader would have about 100 of those in place of 8. That was not built.

## For a gateway

Rows' bytes depend on nothing outside their subregion, but for its label in CSV and Arrow. JSON rows each end with a comma, and Arrow batches need only the fixed schema: `export.Long` already joins both.
A `deflate.Segment` refers to nothing before it, and carries its checksum, so a `deflate.Stream` joins any of them without unpacking. Between shards, rows still travel packed, and are decoded.

## Each change by itself

| Change | Its gain | Kept |
|---|---|---|
| Pieces of 500 KB, not 128 | JSON 2.37 to 2.04 ms, Arrow 1.56 to 1.40, in 11 turns | Yes |
| The two bytes that end a chunk wait for the next | None: 2.37 and 2.52 ms | No |
| Rows on a list count by their memory, so ten minutes of a shard are made at once | 51 to 28 ms for 378,000 rows, one run each | Yes |
| The Go client reads a series with `goccy/go-json` | 2.6 to 0.6 ms for 100 kB | Yes |
| It unpacks gzip with `klauspost/compress` | 4.6 to 2.0 ms for 1.1 MB of Arrow | Yes |

## Beside PostgreSQL and DuckDB

Both had the same 30,400 rows, from 32 flooded subregions, and every answer of Levee's was checked.

```sh
go run ./bench/postgres -postgres BIN -subregions 32 -cores 12 -client-cores 13-14 -workloads surge,surge-json,surge-skewed
go run ./bench/duckdb -dir DIR -duckdb DUCKDB -flood
```

PostgreSQL 18.6 was best with a partial index that holds each row's bytes, joined to one value. Answers a second on one core, in two runs of three rounds:

| Workload | Levee | PostgreSQL | Ratio |
|---|--:|--:|--:|
| The example, as Arrow | 668; 578 | 189; 152 | 3.5; 3.8 |
| As JSON | 295; 378 | 187; 184 | **1.6; 2.1** |
| Skewed and varied, as Arrow | 629; 712 | 239; 380 | **2.6; 1.9** |

The clients' two cores were 91 to 99% busy for the first row. The first run was before the longer pieces.

DuckDB 1.5.1 is compared by CPU for an answer, in ms, asked one at a time. So Levee shares no probe, and pays for its upkeep too. DuckDB writes to `/dev/null`.

| | Levee: Arrow | JSON | CSV | DuckDB: Parquet | JSON | CSV |
|---|--:|--:|--:|--:|--:|--:|
| The example | 2.25 | 2.95 | 2.95 | **1.70** | 9.85 | 9.20 |
| Varied | **1.70** | 1.95 | 2.10 | 1.85 | 6.75 | 5.80 |

**The target of three times the better peer is missed.** Format for format, text is three times as quick. But uncompressed Parquet of whole numbers costs DuckDB 1.7 ms, and so the ratio is 0.76, or 1.2 by Levee's 1.4 ms with 16 clients.
A third of that is 0.57 ms, which is about what the kernel takes to send Arrow's 1.17 MB. Only a narrower format could come near, and every client would have to learn it.

## Every route

`go run ./bench/routes` times each route that reads, through each interface. These are the slowest, in ms, with 200 subregions on 4 cores that the network shared. Proofs had 32 subregions.

| Route | MB | HTTP | Go client | Command line |
|---|--:|--:|--:|--:|
| A proof of the flooded example; of a small one | 12.8; 7.6 | 320; 282 | | 481; 361 |
| Every sensor's state | 6.8 | 113 | 224 | 358 |
| Ten minutes of the whole shard, 378,000 rows | 35 | 45 | 82 | 351 as a table, 189 as Arrow |
| A series of an hour by the minute | 3.9 | 26 | 50 | 125 |
| `latest`, every sensor | 2.7 | 27 | 29 | 74 |

The whole shard and the series were mended. A flood adds little to a proof, which still runs on one core. The list of sensors still goes through reflection at both ends.

## Wrong guesses

- We counted on 10 ns to write a row, and the first writer took 30. The compiler makes a call of any copy of over 16 bytes that may overlap.
- We counted on 30 ns to compress one, and it takes 85 to 100. A coder that is told where the numbers lie might take half of that. It would be a third writer of rows, and was not built.
- We took the quick compressor to make sharing needless, until the benchmark above showed four times as much for the example.
