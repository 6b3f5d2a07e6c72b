# Lists and actions ask only the shards near them

## The problem

One local acknowledgement made 5S − 2 calls among S shards: it asked every process about its token, every shard for its records, and sent its kept answer to every process. A list of one subregion's alarms asked every shard.
Each waited for the slowest. In a surge of a million sensors a note took 4.6 s. [Who must answer](quorums.md) has the argument for asking fewer.

## What changed

| Change | Calls that it saves |
|---|---|
| An action's token is checked with the twin. A revision still asks everybody, since it must be numbered after theirs | 2S − 2 |
| A list of alarms, or an action on one, asks the shards within two subregions of it. The id names the first, and the alarm the rest | S − 1, in the middle of a shard |
| The operator log asks the shards that are named, and one on each side. A note about more than two is filed with every second | S − 3 |
| A kept answer goes to the processes of two or three shards | 2S − 4 |
| The Go client sends an acknowledgement or a note to its own shard | The hop, and a wait for a hung shard that it chose at random |

An acknowledgement now makes one call before its reply, and four after it, or six in a circle of three shards. `TestLocalWorkCostsTheSameAtAnyWidth` has a district's nine requests make 15 calls over 5 connections, at 8 shards and at 64.
With the kept answers still going everywhere, they made 39 and 263.

`bench/width -local` asks the middle shard of 25, each of 8 subregions with 10 sensors, in turn for 12 s. The first two shards are well, stopped, or stopped for 95% of each second.
All 250 processes shared three cores of a busy machine. These are the medians of three alternate runs, and the longest wait in any, in ms.

| Far shards | Release | Alarms | Operator log | Acknowledgement | Note |
|---|---|--:|--:|--:|--:|
| Well | 0.6.0 | 14 to 18; 148 | 16 to 19; 113 | 49 to 65; 130 | 34 to 42; 193 |
| | Now | 2; 9 | 3 to 4; 45 | 10 to 13; 95 | 8 to 10; 92 |
| Hung | 0.6.0 | 15 to 17; 151 | 15 to 19; 157 | 49 to 85; 3,114 | 31 to 60; 1,331 |
| | Now | 3; 88 | 4; 49 | 12 to 13; 157 | 7 to 8; 69 |
| Starved | 0.6.0 | 27 to 65; 2,341 | 57 to 215; 1,914 | 122 to 2,019; 2,727 | 88 to 764; 2,624 |
| | Now | 3 to 4; 39 | 4 to 5; 43 | 9 to 14; 226 | 7 to 8; 224 |

With 12 shards on those cores, the longest was 42 ms. So the rest of the tail is probably the crowding of the cores and the disk, but I did not trace it. The changes were not timed apart.

A hung shard is soon found silent, so 0.6.0 waited only at first. A starved one answers just often enough to be waited for again and again.

## An alarm that reaches far

Until alarms lie in one shard, a local one can have a far end, whose acknowledgement the list must show. The first version took that from the mirror, and a test that lists a flood at its last subregion lost half of it.
Now a list follows its open alarms from shard to shard, for 100 ms in all. After that the mirror stands, which is a second old if that shard answers at all.

## Where a kept answer lies

| Option | Why not, or why |
|---|---|
| On its storage nodes | The aim, since a control disk would then be only a cache. It needs a new kind of transfer over paid links, where 256 KB can take 33 s, with its own repair and a migration. Not built |
| With its shard's replicas | A surge may take both for good, in the very shard where the decisions were made. 0.6.0 would have lost nothing then |
| With its shard and the next | No two shards have the same set, so stores cannot be compared by their digests |
| With a *circle* of two shards, or three at the end | Chosen. Comparing works as it did, and a network of up to three shards is as before |

The circle of the process that took the action holds it too, since that one signs it. A reader asks the circle that the operator log points to, and everybody only if that lacks it. It stores nothing, or the national center's shard would collect them all.
Answers from before stay on every disk, and nothing migrates.

## Open files

300 callers of one wide list made 3,300 calls at once, each on a connection of its own, and used up a limit of 1,024 files. The pools now share half of the spare files. The same crowd had about 600 open.
In one of two runs 33 of 12,990 lists lacked a shard, and in the other none. The machine was busy, and I did not find the cause. [HTTP/2](gateway-interface.md) would have bounded them too, and cost a fifth of the throughput of wide queries.

## What still grows

- Each process watches every other, mirrors every shard, and asks them all before it posts to the webhook. So its connections, memory and idle CPU still follow the width. The test above has those loops off.
- Reports and exports ask every shard, since they are saved, and must have the notes that name no place.
- The Go client cannot tell a sensor's shard, or a kept answer's, and sends those requests to one at random.
- A revision makes two calls to every process, and they then compare it with each other.
- Where shards have no replicas, a new disk still waits for every process.
