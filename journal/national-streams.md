# The nation's stream

## The problem

[At a million sensors](surge-at-full-size.md) the center's stream had no label for 235 s, and a tenth of the alarming readings never came by it. Nine of 25 shards were overloaded, and the other sixteen were well.
The run left no trace of why, so I read the path for every way in which one shard can stop the whole. There were seven.

| How one shard stopped the stream | Now |
|---|---|
| A round waited 1.2 s for a shard, and a hundred times its cost more: 3.4 s for a nation. A label is stale after 1.8 s, and a stale first round ends the stream | The round is *due* after 1.2 s. A shard that is later, even with half its reply sent, is unavailable in that label |
| A round was refused if half of the shards were overloaded, or one had too many gaps | Such a shard costs its own parts |
| A shard that sheds rounds refuses new streams, and the gateway's relay was one. So after any break it never came back | The relay and the rounds of a national stream on duty are *vital*, and are never shed |
| The relay was the Go client, which leaves a server whose labels are late. So it broke just when it could not come back | It believes any label, and moves only when the gateway's core finds the twin better |
| While a shard gave no round, its news piled up in a list that each round copied and sorted, and each piece of news was put into | The news goes into that shard's sheets at the next round |
| A shard in trouble degrades every gateway alike, and the client then moved between them. No row comes during a first answer | It first asks the other gateway for an overview, and moves only if that is sound |
| A stream's socket had 64 KB, which at 5 ms carries 25 MB/s. A first answer of ten minutes has 150 MB | A vital stream's socket is left to the system |

A relay also got every row twice, as it came and as it left, and its feed had two rounds a second whose labels only move its id on. It now gets only the news, and has a round every 2 s.

## What I did not build

**One relay for all of a gateway's streams.** The center's five differ only in their windows. But they are spread over four gateways, so it would save little, and what is late depends on the window.

**Keeping a reply that comes too late.** A shard that is always slower than 1.2 s stays unavailable, though it answers. Its readings come by the relay meanwhile, and a label that old could not be shown anyway.

**Making every stream on duty vital.** A district's staff hold a hundred streams at a flooded shard, and shedding their rounds is what lets it recover. Eight national ones at each gateway cost a shard at most 20 rounds a second for that gateway.

## Measurements

`levee bench bench/width/overloaded.yaml --warmup 60s --for 90s` has four shards of ten subregions under the center's load. Two flood, and all four of their replicas then get 4% of a core for a minute, which is about a third of what they need.
These are one run each on three cores of a busy machine. The first was void, since the simulator fell behind. The last also has the changes of ten more minutes to the ledger and the probes.

| | Before | With the changes above | … and a relay that moves without a break |
|---|--:|--:|--:|
| Time to surface by stream, typical; p99, s | 46; 66 | 9.0; 56 | 1.7; 4.1 |
| The same in the dry districts, the worst, s | 48 | 0.6 | 0.5 |

In the last run none of the center's five streams broke or lapsed. A label came 1.7 s after the one before as a shard fell silent, which is as long as the design allows.

I had expected the middle column to be the end. Its labels never stopped, but one shard's rows did, for 35 s. Two starved replicas each seem better than the other now and then, and my likeliest cause was a relay that had left one and could not begin at the other. I did not log that run's relays.
The relay now reads its old connection until the new one has a label, and its feed at the shard no longer waits for the lock to send a sign of life. The two were not timed apart.

With nine flooded shards of 200 giving only news, half a second of a feed takes about 28 ms of CPU, over 300 rounds: `BenchmarkALabelWhileFloodedShardsGiveOnlyNews`.
A stream whose first answer has 2.1 million rows, or 190 MB, began through a gateway in 1.8 and 2.8 s with the Go client, on a starved machine, and did not break.

**The price.** A healthy shard that is slower than 1.2 s is now `unavailable` in the nation's stream, where the whole stream had no label. With [125 shards on too few cores](wide-reads.md#125-small-shards), most labels had such parts.

## Seventeen breaks while links were out

[The second run at full size](surge-again.md) had 17 breaks in the center's five streams, and one had no label for 43 s. I had blamed a leak. The gateways' counters and profiles of that run were still at hand, and show more.
They do not say what began each break, so I also read every path by which a stream is left.

| Cause | How I knew | Now |
|---|---|---|
| A first answer with 80,000 gaps takes tens of megabytes, which were charged to its reader. The rounds shared the gateway's 160 MB with queries that may take 120 | From the flood's height until the links were back, gateways began 20 streams and **refused 26 with 429**. Each refusal sent the client on to the next gateway. One stream ended up at a control process | A vital feed's rounds are not charged, and nor is one first answer at a time |
| While one shard is late, a label leaves 1.2 s after its query, and the client believes none that is 1.5 s late. That left 300 ms to join, compare, write and read | Labels' age was 1.55 s at p99, just where the client cuts them off. One gateway's comparisons alone took up to 110 ms a round as the links returned | A feed that overruns by more than 100 ms waits that much less for its shards, down to 0.8 s |
| The client's patience grew with the time that its first answer had taken. But these streams began before the flood, and their first answers were empty | From the code. So a stream of two million rows left after 1.25 s of silence, or at once for a degraded label, and gave the next gateway 2 s to begin. Six tries were given up | It goes by the answer's present size too |
| A change was read by the standard decoder, and a label waits behind it. A shard that misses a round takes all its gaps away, and the next brings them back | 3% of the gateways' CPU, for the relays alone | The answers' own reader: 590 MB/s for 46, in `BenchmarkReadChange` |
| A relay's first answer has every row of the parts that have no link. The feed looked each up again for every round under way | Two fifths of the feeds' CPU were in adding news | Old rows are passed over first: 50 ms for 125, with 190,000 rows, in `BenchmarkARelayBeginsAgain` |
| **The load itself** recorded all five streams through one queue of 1,024 events. While it encoded one's first answer, the other four were not read | From the code, and not measured. Part of the 14.5 s may have been this | Each has its own recording |

The load's report now says why each stream left its server, and why each further try failed. A server counts its lost labels by cause.
None of this has run with two million rows. The tests hold each cause by itself, with a full gateway, a slow feed, and a stream that grows.

On real processes I ran the center's load over five shards of eight subregions, half of them flooded, with a replica killed, eight links cut, one shard at a tenth of its CPU and a gateway paused.
That is too small to show these causes, and shows only that nothing got worse. In one run of each build, side by side, no promise broke, and time to surface was 2.0 s at p99 in both. Streams broke three times before and twice after, both times for a server that had stopped sending.

**The price.** A flooded nation's stream leaves a gateway that has really hung after about 4.5 s, and not 1.25. And a shard that takes 0.8 to 1.2 s is `unavailable` in a label that a slow gateway would otherwise not have delivered at all.

### What I did not build

**Fresh readings during a first answer.** They still wait for it, about 3 s for two million rows, though not for what the reader missed in its break. The answer is one event, which nothing can interrupt, and 0.6.0's readers expect it first.
The client could read its old connection meanwhile, as a relay does. But that helps only if the old server still sends, and then it is better to stay. It could also bridge the move with a second stream of a short window, at the cost of 25 more relays just when a gateway has failed. That would save about half of the wait.
