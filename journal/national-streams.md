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
