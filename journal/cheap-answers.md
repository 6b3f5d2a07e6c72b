# What an answer costs the control process

## The problem

Twice PostgreSQL on 4 cores leaves some 50 µs for an example answer, kernel included. The probes hid what one really cost, so the
benchmark got `-alone`, which gives control 0 the cores to itself. The figures here are µs of `perf` samples for each query, with 256
clients and the full network, on a shared machine. `/proc` gave about a third more than `perf` each time.

| Under `conn.serve` | At `ed75aef` | Excerpts (`1d0d665`) | One write (`6eb64f7`) |
|---|---|---|---|
| Ledger: parts | 27 | 6 | 6 |
| Ledger: watermark | 6 | 2 | 2 |
| JSON | 14 | 4 | 4 |
| Writing to the socket | 14 | 13 | 9 |
| All, with `net/http`, parsing, admission and the wait for probes | 99 | 51 | 48 |

The first column was taken just as a period began, when queries looked on the disk for a page that did not exist yet. That is 6 µs of it.

`BenchmarkAnswer` and `BenchmarkFormats` had said that all was cheap. They run with warm caches. In the real process nearly all the
time was cache misses: 336 page summaries, a map lookup and a page at each end of each part, and then the memo's rows and text.

## Excerpts

The rows that an answer needs should lie side by side, with their text, before it asks. Weighed:

| Design | Against it |
|---|---|
| Whole answers, or parts keyed by the query | Every window differs by a millisecond, and varied bounds share nothing |
| A part for each probe, shared by the queries that it releases | The same. It is also made a hundred times a second, where a subregion's pages change about once |
| Text beside each page summary | Still 21 scattered places for each part, and nothing for a flood |
| The rows of 16 pages in a range of *bands* (chosen) | A bound inside a band must still look at each row, and up to half are passed over |

An excerpt is made by the first query that needs it, under the read lock, and dropped by `edit` before a page changes. So it cannot be
stale. It holds no count up to a time, gap, cause or label: those are worked out for each query by the same code as before. It replaced
both the page summaries, which ingest paid for whether or not anyone asked, and the memo of text.

An answer must not keep excerpts while a slow client reads, or the bound on memory would be false. So one of up to 2 MB is copied into
one buffer while it has its core, and a larger one takes its own rows. A vectored write straight from the excerpts would save 2 µs of
copying for the example and 100 for a flood in JSON. `net/http` has no way to make one, and it would keep them.

## What went wrong

- **The first excerpts held `api.Reading`s**, and were counted with their text, at 144 B a row. A flood's overflowed their 44 MB, and most
  of its answers went back to the pages: 582 µs for one in Arrow. With rows of 12 B, text counted only once it is asked for, and
  rows picked with no branch as they are written, it is 245 (`8688682`).
- **I skipped the disk for a page that the ledger's list lacks.** `TestADamagedLedgerIsNeverAnsweredFrom` failed: when that list is itself
  lost, the pages on the disk are what keeps the answer right. An excerpt now leaves out the periods still to come instead.
- **The clients were the limit.** `encoding/json` took several times as long to read an answer as the server to make it. Rows and complete parts
  got a reader of their own, fuzzed against it (f061a23), and the benchmark prints how busy its clients were. That reader was then taken out. It was a second parser with a fallback, under
  every label that a client shows, and the Go client asks for Arrow anyway. The product uses `encoding/json`, at 385 µs for 320 rows, which answers from another shard pay too.
  The benchmark alone uses `goccy/go-json`, which Arrow had brought in, at 92 µs. The figures at 46beffd were taken with the reader of our own in the benchmark's clients.
- **The benchmark flattered Levee.** It decoded Levee's answers after the clock had stopped, and PostgreSQL's before. With both after,
  PostgreSQL's rate with 8 clients went from 15,800 to 20,400 (one run each).

## Why floods in JSON had slowed

Profiles of `flood-json`, in µs for 9,530 rows. They were not taken side by side, so only the large differences count.

| | `7cfea8b` | `ed75aef` | `8f8ecf8` |
|---|---|---|---|
| Ledger | 140 | 484 | 33 |
| Rows' text | 104 | 396 | 125 |

The memo's 6 ns a row was measured on one answer, again and again. A flood's memo is tens of megabytes, and each row meant fetching 40 B to compare and 88 B to
copy: 41 ns, where the digit tables that it replaced took 11. Each row had also gained a `km`, which is a rounding, a division and a sixth more text.

## Tried, or weighed, for no gain

- **No gate.** With 1,000 cores in place of 3, three alternate runs gave 15,056 to 15,404 a second against 13,809 to 15,463. The second wake-up that it
  can cost a query does not show.
- **Searching a page from a guess** at where a time lies: 3.2 µs in `BenchmarkAnswer` against 3.1. Dropped.
- **Gaps without reflection.** In `peak` they take 11 µs of an answer's 152. Not built.
- **A server loop of our own.** `net/http` takes about 14 µs: two maps of headers, a goroutine that watches for the client leaving, and timers.
  Perhaps 8 could go, out of more than 100 for the whole system. That is not worth owning an HTTP parser. Not built.

What is left is flat: after the kernel's write and `net/http`, no step takes over 6 µs. A control process's ingest is 0.17 of a core, a fifth of it
the scheduler waking and a sixth compaction.

## The interfaces

The worst gap was the command line's table: 1.6 s for 600,000 rows, against 0.4 s as CSV. `text/tabwriter` and `fmt` took two thirds of it. A table
that keeps its cells in one buffer gives the same bytes in 0.5 s.

The next was a stream's first answer: 1.4 s for those rows in the Go client, against 0.26 s for a query. The feed wrote the whole answer twice, first as a
change that had no reader, and the client missed its own fast reader by the space after `data:`. It now takes 0.44 s.

## Where it ended

At `5f8aa09`, with the cheaper probes, on a slow host: the example gave 0.21, 0.37 and 1.14 times PostgreSQL with 8, 32 and 256 clients, and varied queries
0.15, 0.31 and 0.79. The aims were 0.5, 1 and 2. The clients used a fifth of their cores. With 256, a query took 263 µs of all processes, 183 of them in the
control process, against PostgreSQL's 316. That host made everything about twice as dear as the profiles above, and the rest is probes and taking readings.
Varied queries share five ranges of bands and end their windows in pages that are not in the cache; I did not measure how much of their gap that explains.
