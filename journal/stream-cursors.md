# Streams that keep a cursor

## The problem

Streams were tuned on answers of 300 rows. In a flood the example query has 30,000, and everything alarming in a shard 380,000. On 0.6.0 such a stream took 0.3 core, and 4 cores held 172 example streams, with 504 drops in 15 s.

Half of the profile was `memmove`: each feed kept its answer in one sorted list, and put each reading into it. Each label asked for the whole answer and compared it row by row. All feeds shared 128 MB, and one that outgrew that was ended, so its readers came back for a whole answer.

The least that a stream needs is to write what comes and what goes: 116 kB a second for the shard, or about 0.001 core.

## What a cursor can be

The format of 0.6.0 stays, and in it `gone` names every row that leaves the window. So somebody must know exactly which rows a reader has. Only the last option was built.

| Option | Verdict |
|---|---|
| A position in a log of the ledger's changes | It needs entries for rows that are trimmed, adopted and expired, and it means nothing at the other replica. Each failover would send the whole answer again |
| The same by time, with a checksum | It works across replicas that are in step. Whenever they are not, which is in every backlog, it falls back to the whole answer |
| Each shard streams, and the process that has the reader merges events | It keeps no rows. But the shards must agree on one window and watermark, and hold back changes until the slowest has its label. And when a shard dies or misses a round, nobody can name its rows as gone: a national stream would begin again with 290 MB |
| A new format, in which the reader drops what is before `from` | The cheapest, and it halves the bytes. It would be a second format beside the first, which must keep working anyway |
| References to immutable, shared pieces of the ledger | Chosen |

A *sheet* is one page's rows in the bands that a query touches. The first round to read a page makes it, the writer drops it with any change, and `unique.Make` keeps one of each in the process. A round is still an ordinary query with its own probes, counts and gaps, so there is no second implementation of a label. Only its rows come as references.
The feed walks two lists of references, and opens those that differ and those at the window's ends. Late readings, second versions, trimming, sealing and expiry need no case of their own, and neither do rounds that overlap.

Another shard is told which sheets the asker holds, in five hashes for each subregion, and leaves those out. It remembers nothing, and the hashes are of content, so any replica can answer any round.
The merge is `Restore` and `Cursor.MoveTo`, which are pure.

**So a process does keep other shards' rows**, at 8 B each and once for all its streams: 25 MB for a national flood. I had meant to keep none. The third row above is why that cannot be had with this format.
It also lets the rows of a shard that misses a round stay, where they used to be sent as gone and then sent again.

## What each change gave

All figures are from `storm` with 95% of pressures alarming for ten minutes, on 4 cores of a machine that was otherwise full. The whole network and the clients shared those cores. Each is one run, and the same work varied by up to half from one minute to the next. The clients discarded what they read, unless it says otherwise.

**Distinct example streams**, 3,000 offered to one process, in a network of 32 subregions. Answers had 162 gaps in the runs marked *, after a restart.

| Build | Held | Dropped | Refused on the way | Between labels, p99 | Cores |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 191 | 3,350 | 42,943 | 4.3 s | 2.1 |
| Sheets | 3,000 | 0 | 6,538 | 3.1 s | 2.6 |
| Readings passed on as they came * | 3,000 | 0 | 6,754 | 3.6 s | 2.4 |
| Lanes for rounds * | 2,859 | 0 | 21,110 | 2.4 s | 2.6 |
| No totals, lists used again, more memory, and news gathered for longer * | 3,000 | 0 | 0 | 1.0 s | 2.5 |
| Rounds in step | 3,000 | 0 | 0 | 0.9 s | 2.1 |

The cores were full in the middle three, so those show less than each change saved. In the last run `levee load` held 9 more streams, and the checker found no broken promise in 1,721 labels and 50 million rows. A client on duty had its queries in 92 ms at p99.

**Everything alarming in 200 subregions**, with one replica. The process took 0.37 to 0.46 core with no stream.

| | 0.6.0 | Now |
|---|--:|--:|
| The first stream, by the profile: its rounds, news and labels | 0.3 | 0.014 |
| The first stream, by the process's time, with its 400 probes a second | | 0.02 to 0.08 |
| Each of 40 distinct streams, by the profile; by the process's time | | 0.006; 0.010 |
| 100 example streams, with 5 queries a second: before their rounds were in step; after | | 0.31; 0.21 |
| `levee query --watch` of it, in cores; until it has printed the window | 0.89; 10 s | 0.019; 1.2 s |
| A change of 16 rows each way, added up in the client (`BenchmarkAFloodedStream`) | 5.6 ms | 17 µs |

So the target of 0.01 core is met from the second stream on, and missed for a stream that is alone: it finds every page cold, makes every sheet, and has the probes to itself.

To merge a label of other shards' sheets takes 0.09 ms for 16 subregions, 1.3 ms for 200, and 11 ms for a national flood of 1,600 (`BenchmarkALabelOfAFlood`). No real network of that size was tried.

**Across shards**, `levee bench surge --subregions 48 --set deployment.shard_size=8 --set filling=1m --warmup 90s --for 4m --seed 8123` broke no promise in 11,738 labels, with slow processes, lost links, a crowd and a lost shard. Labels were at most 0.75 s apart, and 0.14 s old at p99. Its 13 streams had 5 breaks, which I did not trace: both processes of one shard were wiped.

## A label that was 2.8 s old

The checker had found such labels under overload. I traced them by reading, and did not make them happen again. The bounds fit [the earlier guess](streams.md#labels-from-a-starved-process). A process that waits for its own lock reads its probes' replies late, and takes that for a round trip of up to 1 s.
It allowed a round 1 s and two such trips. It also told the Go client of that trip, which then allowed a first label two more. Later labels the client would have passed over, but that run had 129 breaks, and so as many first labels.

Now a process goes by the least round trip of the last five to ten minutes, both for what it tells a stream's client and for a label's life. It looks at a label again as it writes it to each reader, and leaves out a stale one, whose `missed` goes with the next.
That was not enough. A starved run of 1,000 subregions still had a few stale labels. The likely cause is that the Go client judged a first label by the round trip of its latest ordinary answer. It now goes by the stream's own response, and looks at each label once more as it yields it. A test shows the first of those, but that run has not been repeated.
The first label is always written, since clients measure their lateness from it. If the answer is stale before it is begun, the reader is refused.

## Readings that never reached a stream

With a shard down for 150 s and a window of 2 minutes, 53 of 1,775 alarming readings never came in a simulation. They were all in the `missed` of the first label after the outage. But no rule held a stream to that: with `missed` taken out, the checker still found nothing. It now has one, and a test takes `missed` out.
The simulator does not resume a stream between shards. Real processes do, and in the same outage a stream had all 964.

## What went wrong

- **The first version still read the ledger for each batch and each stream**, which was a sixth of the time. The news has the row, so only a digest is looked up now.
- **Gaps were the next copy.** With 162 in each answer, their lists were a quarter of all garbage, and each label worked out totals that no reader got.
- **A field of `api.Answer` stopped every load for four minutes**, since recordings used gob on the whole type.
- **The stream between shards still began with every row, as JSON.** For a national flood that was 290 MB to learn nothing, and the feed would have been refused for the memory. It now leaves the middle of the window to the next round, and says `missed` if the window gets there first.
- **Interning a small string is slow**, at several µs, since the runtime keeps a list of weak pointers for each span. A reply's marks now have no hash and are joined, so they are the same from round to round.

## What stands in the way of the limit

- **Gaps are still a list in each feed**, and each label works them out and compares them: about 160 B for each. A drowning with thousands in each answer would hold far fewer streams.
- **A label looks at each page of its window**, for its counts and notes, though at no row. With a filter of sensors or km it counts the rows too.
- **Pages that have left memory**, after 65 minutes, are read and hashed again for each label. Rows of sealed history are listed in the feed as before.
- **Writes and wake-ups** are about a quarter of the time of 3,000 streams. That is why news is gathered for up to 200 ms then.
- **`Client.Stream` still moves its one list**, since its `Update.Answer` is documented. `Follow` does not.
