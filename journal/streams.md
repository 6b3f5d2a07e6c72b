# Standing queries

## The problem

With radios always on, an alarming reading reached the ledger in about a tenth of a second, then waited 50 to 250 ms for its batch and up to 250 ms for the
next poll. Engineers ask the same few questions all night, and each poll repeats ten minutes of rows.

## Labels come from ordinary answers

- **Keep each stream's answer up to date from the ledger's changes.** Least work for each label, but a second implementation of gaps, silence and labels, in
  the one place where a mistake is worst. Silence is also not an event: it grows with the clock. Not built.
- **Ask the query twice a second and send the difference.** Chosen. Every label is that of a real answer with its own probes, across shards, and filters came
  with no further code. Only readings and pending entries are pushed in between, and those need nothing but their tags.

Twice a second, because an answer may wait 400 ms for a dead node and a label is due every second. Rounds overlap, or a satellite link would space labels by its round trip.

The hard part is news that overtakes a round: the round's answer lacks a row that has been pushed. Taking it back makes alarms flicker. Keeping it is harmless beyond
the watermark, where an answer promises nothing, so it stays there, and the label's `to` stretches to hold it. At or before the watermark it would contradict a gap, so it goes
until the next round. A property test runs rounds and news in any order.

Rows that leave the window are listed in `gone`. That doubles the bytes of a row, and spares every client a rule about clocks.
A label lists only parts that are not complete, which hid the retired sensors of the others; hence its `retired`.

## Sharing

Readers of one query follow one linked list of encoded events, each at its own pace, so a slow one holds only that list, and for at most 10 s.
The connection is taken from `net/http` after the first answer, which leaves one small goroutine for each stream.

10,000 streams and 300 queries a second at one process on 4 cores, `storm` on 40 subregions: 0.64 cores and 143 MB, against 56 MB idle.
Writes to sockets were 47% of the profile, and the feeds 2%. So the one further saving was to write less often: events that are waiting now share a write.

## What went wrong

- Each event first woke all its readers at once, by closing a channel. In a flood that put thousands of goroutines in the run queue, ahead of the replies to probes.
  Readers now wake each other in turn. Both ran side by side, 10,000 streams each, on a machine with three times more work than cores (all at once is `6ea58f7`):

  | Readers woken | Query wait p50 | Queries refused | Healthy parts `unavailable` | Streams 2 s without a label | Labels over 2 s old |
  |---|---|---|---|---|---|
  | All at once | 161 ms | 26 | 2.5% | 1,747 | 7 |
  | In turn | 60 ms | 0 | 0.06% | 0 | 0 |

  The checker found those seven. A feed now also drops an answer that was held up. I first put that at 2 s, a label's whole life, and the checker found one of 2.004 s
  while 10,000 streams were opening; each new reader could then start a round every 50 ms. Now it is 1 s, and 250 ms.

- The first version gave streams the ordinary rule that a client takes no more than it leaves free, and a whole place in the table of connections. With the common limit of
  20,000 open files, that allowed one client 3,675 streams. A stream causes no call to another process, so it now takes half a place, and has a rule of its own.
- A stream relayed from another shard used the operator's token, so a viewer's query counted as on duty there. It now names its client, as other shard calls do.
- Sealing at once, with a ration of four batches a second, was right on a LAN and ruinous on `storm-cellular`, where each batch goes out several times.
  Simulated `peak` on 20 subregions, time to surface through the stream:

  | Batches a second in a flood | `storm-cellular`, p99 | `cellular`, p50 and p99 |
  |---|---|---|
  | 4 | 33 s over 4 minutes, and 6% of healthy parts `unavailable` | 0.28 s, 0.85 s |
  | 2, chosen | 2.7 s over 6 minutes | 0.36 s, 1.0 s |
  | 1.3 | 3.1 s over 6 minutes | 0.59 s, 1.4 s |

  The first row's second figure is from a commit a few minutes older.
- A feed that had no time for its rounds for 5 s used to end, to send its readers to the other replica. With the process starved to about one core, that fed on itself:
  20,491 reconnections, each for a whole answer, and 13% of queries failed. Overload now costs only labels. The client decides when to leave, after a random 5 to 15 s,
  waits longer after a refusal, and does not believe a label that comes late.

## Where it ended

At `4137756`, the full `peak` with 10,000 streams and 300 queries a second at one process on 4 cores of a busy machine: 1.1 cores, 379 MB, no break and no broken promise.
Time to surface through the watcher's stream was 0.78 s at p99, against 0.79 s with no other stream. That run was less starved than the one that collapsed, and a
flood on one core did not overload a feed either, so the cure for that collapse has been seen only in a unit test.

## Readers on a narrow link

At 64 kbit/s `curl` lost an answer of 960 KB after 760 KB, though it never stalled. The limit was 10 s for one write, and the kernel wakes a writer only when a third of its
buffer is free. At 256 kbit/s a stream's first answer took 22 s, was cut off at 10, and began again without end.

| Option | Why not |
|---|---|
| A longer limit, or a least rate | A reader that has stalled then keeps its seat for minutes |
| Smaller writes | Each costs a trip through the network stack, on the path of every query |
| Retry a write that timed out | TLS cannot go on after one |
| Move the deadline while the peer acknowledges bytes | Chosen. It costs nothing unless a write waits for a second |

The labels that queue behind a slow first answer are stale. The client took the first label's age for the difference between the clocks, so it would have believed them.
It now counts its own wait for that label as lateness.

## Readings that come after the window

With both control processes cut off for 10 minutes in a flood, 1,577 of 5,502 alarming readings never reached a stream that was open throughout, and 739 reached no client.
Its window was 2 minutes. It said `unavailable`, then `complete`, and nothing about what lay between.

| Option | Verdict |
|---|---|
| Hold the window open until a label has vouched for it | `last` would no longer mean what it says, and one dead sensor would hold it for ever |
| Send late readings as they enter the ledger | Built. Now none of the 5,502 is lost. By itself it misses whatever a process reads while the client is away, or before it is ready |
| Say which time no label vouched for | Built too. It follows from the labels alone, so a client can work it out across breaks. By itself it misses a stranded sensor's backlog, which no label warns of |
| Resume from an event id | Replicas learn things in different orders, so one counter means nothing to the next. [Built later](resuming.md), with a time for each replica |

They are fields of `change` and `label`, not new events, since programs that take any event without an answer or a change for a label would have crashed.
The ledger's news now carries the row, so a late one costs no reading of an old page for each feed.

## Labels from a starved process

The checker found labels that came 2.2 to 2.7 s after their `asked`, from control processes that were short of CPU. It was not reproduced, and [has been bounded since](stream-cursors.md#a-label-that-was-28-s-old).
A plain HTTP reader followed a process under `levee fault slow control 0 --cpu`, with 18 subregions, on a busy machine. Each figure is the worst of one run of about 30 s, in s.

| Share of a core | A label's age | Between labels | Between labels or keep-alives |
|--:|--:|--:|--:|
| 5% | 0.11 | 0.71 | 0.61 |
| 2% | 0.82 | 1.74 | 1.01 |
| 1% | 1.11; 0.72; 1.33 | 3.66; 1.22; 2.84 | 1.02; 1.02; 1.52 |

At 1%, the process told clients of a round trip to storage of 101 to 1,000 ms in 6 of 37 answers, on loopback. So it takes its own pauses for distance.
`checkFresh` allows 1 s and two such trips, which is then 3 s, and the Go client allows a first label two as well. The checker goes by the real link.
That is the likely cause. Another is possible: a label is not looked at again between that check and its write, which may come 10 s later.

Keep-alives mostly came within the Go client's 1.25 s while labels stopped for up to 3.7 s. That fits the [guess](leaving-a-poor-server.md) that only `unlabelledStay` moves it from such a server.
