# One fan-out

## The problem

A query about several shards went through HTTP handlers that the simulator could not run: batches, a shortcut for two shards, a failure detector for each shard, and sixteen predicates of fitness.
At 25 shards a minute of the whole levee took 551 ms, on machines whose floor was 40. Of that, 80 ms went on choosing the watermark and gathering the parts, and a query could wait seconds for a starved replica whose twin was well.
[The interface](gateway-interface.md) was the plan. This is what was built, and where it differs.

| Package | Does |
|---|---|
| `gateway` | The core. It puts opaque questions to shards, chooses replicas, and lets like requests share a round |
| `gateway/join` | Turns a query into questions, and their replies into an answer |
| `shard/outlet` | A shard's end of one link, its pulses, and the rank of each answer |
| `serve/frames` | Runs both on the real clock |

Every server has a core, and it links only to the shards that it is asked about or watches. A control process answers for its own shard directly, asks the shards beside it through its own core, and passes the rest to a gateway.
So a query across a border needs no gateway, a process's links do not grow with width, and there is one path for both. When a query has parts of the process's own shard too, those go through the core as well, so its twin gives them if that is better off.

## What differs from the plan

**The link is one HTTP request, whose two bodies carry the frames.** The plan was a connection of `net/transport`. But control processes need these links among themselves too, and their own links carry probes, which must not wait behind an answer.
A request to the API's port needs no second port or handshake, and has the peers' tokens, moves and rekeys already. It is HTTP/1.1, so it has none of the cost that the plan measured for HTTP/2. Writing to the link is 5% of a busy process's time.

**Rows travel in the ledger's compact form, and not as the client's text.** The gateway copies them into the list from which any answer is written. `BenchmarkNationalAnswer` has 25 shards' made-up replies, on one core:

| A minute of a million sensors | Calm | A third flooded |
|---|--:|--:|
| From the shards: compact; as JSON, MB | 0.29; 1.8 | 3.0; 25 |
| The gateway joins them, ms | 1.6 | 6.1 |
| … and writes the JSON, in all | 3.2 | 20 |
| The least that it would do with ready text: decrypt it and copy it once | 0.4 | 7.7 |

Ready text would save a gateway up to 12 ms in the surge, before the kernel's share. But the flooded shards would do that work instead, and they are the ones that are short of CPU. And 25 MB takes 20 ms at 10 Gbit/s, and 200 at 1.
It is also unsound as planned. Each CSV line and Arrow row has its part's label, which `query.Conclude` can still change when the next shard has delivered a silent slot. With compact rows every format, and the shared gzip blocks, work unchanged.

**Credit is for the link, and not for each question.** A reply is bounded by its share of the answer's entries, and is charged to the client as it arrives. Long answers already come in slices. So the outlet only keeps 512 KB under way, and sends the shortest reply first.

**The gateway asks for each pulse.** The time that one takes then measures what no process can say of itself: that it is paused, starved or far away. Pulses are asked for once a second, and every 50 ms while a shard has questions.

**There is no `Follow` and no `Changes`.** Streams keep their own requests, and lists are questions like any other.

## Choosing a replica

The core asks the best by rank, then by lag, then by load. Lag is the time of its pulses, which rises as soon as one is late, and the backlog that it reports.
It asks the twin as well when the first refuses, doubts its reply, lags by twice the twin and 40 ms more, or has outlasted a dead storage node's deadline.

I first meant to ask the twin after a multiple of the usual time of a reply. But both replicas wait for the same storage nodes, so a slow node or a flood would then double the load, and gain nothing. A late pulse tells the two cases apart.

These are simulated whole-levee queries, 20 a second through gateways, with six shards at two sites 20 ms apart. Each fault begins during the run.

| Fault | Typical; p99; worst, ms |
|---|--:|
| Any of: a replica killed, paused or without power; a gateway killed; a site restarted | 6 to 27; 29 to 126; 29 to 150 |
| The worst of the six cases of `TestAWideQueryLosesLittleToOnePoorProcess`, which also has a replica with a tenth of its CPU | 27; 205; 354 |

No part was `unavailable` in any.

## The watermark of a wide query

I expected that among a million sensors some slot is always late, so that offers would be worth nothing. That was wrong for a levee without dead sensors.
These are the median lags of 460 offers by a simulated shard of 40,000 sensors. The figure for 25 shards is the worst of 25 drawn from those.

| Seconds behind the clock | Calm | Storm | A third flooded | One dead sensor in each shard |
|---|--:|--:|--:|--:|
| Offered for this query, in a round of its own: 1 shard; 25 | 3.5; 3.9 | 3.8; 5.4 | 3.6; 5.5 | 3.8; 17.2 |
| Offered for any query, in a pulse: 1 shard; 25 | 4.7; 6.6 | 6.1; 7.6 | 5.9; 7.0 | 5.9; 17.2 |
| `now − lag` | 18 | 18 | 18 | 18 |

A pulse's offer is up to a second or two older again when it is used. It costs a shard 0.2 ms, at most four times a second, and no round. So a query about four shards or more takes those.
One about two or three still asks first, since districts' queries are held to 5 s. A shard that is asked alone chooses for itself, in the one round.

That first round used to get 50 ms. On a busy machine it then often failed, and the watermark fell back by 15 s from one answer to the next. A shard that is slow to offer is waited for in the second round anyway, so it now gets half a deadline.

## A starved replica

At full size, a replica that was over a minute behind gave `unavailable` parts without rows that its twin had given, and with no mark. The simulator showed why, once it ran the real ranking: a log that is behind counted against a replica only after a start, a pause or a cut.
It now also counts while the replica has lately needed twice the grace of a twin. Counting it always would be simpler. But when many links return at once both replicas are behind, and every query would then be asked twice just when there is least room for that.

## A replica with a share of its CPU

On real machines, one replica with a tenth to a half of each 100 ms made its whole shard's narrow queries take 220 ms, where other shards' took 50. Its stalls are far below the 300 ms at which a peer counts as late. So it kept the lead, and every query waited out two of them, at either replica.

I could not go by its lag alone. A leader in a flood lags because it leads, and a second leader then [makes things worse](short-of-cpu.md). What tells the two apart is that a starved process's timers are late while its cores are idle.
It hands the lead only to a twin whose own CPU has not been withheld for five minutes. So under a quota that leading uses up, the lead moves once and stays.

This is `levee bench calm --subregions 24 --rate 100` on three cores of a busy machine, with the leader cut to a fifth of its time. The first two rows ran twice, in turn.

| Query wait, ms | Typical | p99 |
|---|--:|--:|
| Before | 28; 38 | 247; 264 |
| It hands over the lead, and says `starved`. Clients leave it out for 10 s | 2.4; 3.5 | 187; 242 |
| … and ask its `/readyz` whether it still is, where they had sent a query to find out | 2.5 | 9.0 |
| With the replica dead instead | 2.5 | 8.9 |

## A second opinion

The campaign found rounds of streams that took over 2 s. A replica with most of its nodes cut doubted its reply, and its twin at a poor site was given three of its own long round trips to do better.
A second opinion now gets what the first replica's links explain. It gets the whole patience only if the first reply is of little use, and the twin is not cut off too. That can still make a round too old for a label, and the server then drops it. The simulator had to learn to.

## Overloaded shards

With a million sensors and a quarter of the flooded links out, over a quarter of the shards were overloaded, so every national overview was refused. Each was then tried 12 times, at servers that all asked the same shards.
A query of four shards or more is now refused only if half of them are overloaded. That refusal says `everywhere`, and the client asks nobody else. A process that passes a request on stops at the second refusal for overload.
This has unit tests, and I have not run it at that size.

A hot shard asked through another process gives 0.45 to 0.80 of the direct rate, with a median of 0.61. The old path gave 0.48 to 0.61, with 0.52. That is six pairs each on three shared cores, so the target of 0.6 is not shown.

## What went

Batches, the pair's shortcut, the failure detector for calls between shards, the table of stragglers, Arrow between shards, `severed`, `outdone`, `trailing`, and the errands that twins sent by way of storage. Twins that are cut from each other, while one of them also lacks a shard, now only mark that answer. They used to give it 503 as well. That takes two faults.

Before the old path went, 400 drawn requests were put to one stored network, first through the old path and then through the new: answers in JSON and CSV, overviews, series and `latest`, across up to six shards, with a flood and dead sensors.
All 36 MB were the same, byte for byte, but for the watermarks. The campaign's 173 seeds of the first 300 that have a shard size of their own broke no rule.
