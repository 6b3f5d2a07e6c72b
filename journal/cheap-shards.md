# Shards share their work

## The problem

With 200 small subregions in 25 shards, the 50 idle control processes took about 4 of 6 cores. Each asked every other for its health and every shard for its alarms: about 2,000 requests a second.
A query about the whole levee made two requests to each shard, and shared none. Under 32 clients most were refused, and 50 streams got no label.

## What was built

- **A bulletin.** The first process of a site, its hub, asks everybody, and posts a mark for each. The others ask a far process only while its mark differs from what they last saw themselves. A mark is never believed, so every state and alarm still rests on a process's own asking. Twins and the next shard are asked as before.
- **Batches.** Queries about the same subregions, of one priority, leave together after the last has arrived. Like ones are sent once. A shard charges each to its own client, and probes once for all. A large answer is sent back to go alone.
- **Packed replies,** since Arrow has a fixed cost that eight small parts cannot repay.
- **The hub gathers whole-levee queries** from its site, while their answers are small. A process whose hub is late, or reports any trouble that it has not seen itself, asks the shards. Wide streams keep in step by the clock, so their rounds meet there.
- **Lists that wait together** share one round of the shards.

| Not built | Why |
|---|---|
| Gossip between neighbours | A hop a second is too slow for an alarm that is due in 5 s |
| A connection from each process to every other, on which changes are pushed | The connections still grow with the square, and a hung one says nothing |
| One queue for each shard, whatever the subregions | A query would wait for another's slow storage node |
| Reusing a recent watermark, to save the first request | It helps only identical queries at a high rate |

## Figures

`bench/width/run.sh`, on 6 cores of a busy virtual machine, one run each. Each step is on top of the one before. The machine's own pace varied by a third and more, so only the large steps mean anything.
The first three rows were on a saturated disk beside other work, and the rest on tmpfs. Every answer was checked, and none was wrong.

| Step | Idle cores | Answers a second, 32 clients at one process: identical | varied | Spread: identical | varied |
|---|--:|--:|--:|--:|--:|
| Before; most queries failed | 3.9 | 7 | 16 | 8 | 6 |
| The bulletin; most still failed | 2.7 | 2 | 4 | 2 | 8 |
| Batches, packed replies and the hub, not timed apart | | 84 | 50 | 43 | 42 |
| Border slots named without a map, cheaper timers, and tmpfs | 2.4 | 440 | 376 | 305 | 253 |
| Batches and replies read faster | 2.7 | 406 | 374 | 286 | 277 |
| A pause for a crowd to come back | 2.4 | 518 | 297 | 273 | 304 |
| Fewer wake-ups in every process, and the machine at its quietest | 2.3 | 658 | 583 | 390 | 331 |
| … a batch may wait 100 ms and not 50 (not kept) | 2.8 | 446 | 374 | 280 | 280 |
| A health check has a length | 2.5 | 510 | 511 | 362 | 362 |
| … with 128 clients | | 1,169 | 611 | 584 | 502 |

In the last run a stream at each of the 50 processes had all its labels, with a p99 of 554 ms between them.

**The targets of 1 idle core and 1,000 answers a second are missed.** Calls between control processes are now under a tenth of an idle one's profile. A process costs 0.05 cores among 6 shards and among 25 alike, so the rest is fixed: its ticks, its storage links, and a word to each of five peers every 50 ms.
That leaves queries about three cores. A round of 25 shards and 200 probes costs about 50 ms of CPU, whoever shares it, so 32 clients cannot get much over 600.

| Tried on the fixed cost, 12 processes side by side | Cores |
|---|--:|
| As it is | 0.61, 0.62 |
| Two threads a process; one | 0.61; 0.53 |
| All words on one 50 ms grid | 0.55 |
| A word every 200 ms, which would slow every failover | 0.48 |

## A starved shard

The drill `slow-shard` gives both replicas of one shard 5% of a core. They refused for overload, and by the rule that load changes no label, queries about the whole levee were refused too. A dead shard did less harm.
A wide query loads all its shards alike, so if at most a quarter of them refuse, only their parts are now `unavailable`. A narrower query that needs the shard is still refused.

## Wrong guesses

- I expected probes and requests to be all of a query's cost. Naming the slots near a border was two thirds of a small shard's parts, and reading a batch's JSON then cost as much as they did.
- A reply to `/readyz` had no length, so the client set aside a megabyte for each. I first took that garbage for the ledger's.

## What still grows with the square

A start, at which each process exchanges revisions with every other. A storm in which every shard has new alarms each second, since every process keeps them all. A cut that the hub does not share, during which a process asks everybody.
And each process that serves a wide stream still keeps one open at every shard.

## The second attempt

| Change | Why | Idle cores without it, against 0.32 to 0.34 with all |
|---|---|--:|
| Another shard gets a word with no news every 300 ms, not 50 | Four in five peers are of another shard. Replicas keep their pace, so only a border's failover is slower: 375 ms, not 125 | 0.44 to 0.45 |
| A shard that shares its machine has threads only while it uses them | Each looked for work on every core | 0.37 to 0.41 |
| Its monitor thread sleeps longer | That was a tenth of the profile | 0.36 to 0.38 |
| Its chores ring together | Each timer woke three threads | 0.34 to 0.37 |

Those are five networks of 6 shards side by side on a very busy machine, each sampled three times for 12 s.

Two more changes are for bytes. With two shards of full subregions under the million-sensor run's load, a border carried 546 KB/s of calls.

- **A query across one border makes one request.** The other shard is given this one's watermark, and chooses. Calls fell from 153 a second to 83, and to 430 KB/s, in one run each.
- **The hub takes tallies.** Each list of alarms or actions asked every shard, which I reckon at 18% of all bytes among 25 full shards. It now makes one call, and asks only the shards that have changed. Its gain was not measured apart.

The first design for threads gave each shard a fixed share (committed, then replaced). It held the process that takes a crowd to one core.
A shorter peer token would save about 2% of a shard's bytes. It needs a second way to log in, so it was not built.

### In turn with 0.4.0

`PAST= FLAGS='-settle 15s -for 4s' bench/width/run.sh`, three times each, on 6 cores of a machine whose load average was about 100. Every answer was right.

| | Idle cores | Answers a second at one process: identical | varied | Spread: identical | varied |
|---|--:|--:|--:|--:|--:|
| 0.4.0, which also refused 1 to 52 queries in each load | 4.84, 4.83, 5.02 | 10, 6, 6 | 6, 11, 6 | 26, 9, 28 | 29, 20, 25 |
| `294362d5` | 1.30, 1.36, 1.44 | 662, 436, 473 | 585, 462, 550 | 264, 233, 333 | 461, 401, 450 |
| … once, with 15 minutes of history | 1.42 | 359 | 463 | 415 | 359 |
| … and 128 clients | | 796 | 581 | 570 | 443 |

**Both targets are still missed, and the rate of answers shows no gain on the first attempt's,** which was taken on a quieter machine.

- **Idle,** a process still sends 116 packets a second and reads as many, and sets 74 timers. Only 36 of those packets are words. At 28 ms of CPU a second each event costs about 90 µs, since it finds the caches cold.
  One core needs 30% fewer: a follower's idle asks in one message, and the beat, the word and the lag meter on one timer. Those were not built.
- **A round** of 25 shards costs control 32 to 49 ms of CPU, as one client's queries show, and each varied answer about 3 ms more. For 32 clients to get 1,000 a second, control alone would need over 5 of the 6 cores.
- Identical queries that are spread had a p99 of 420 to 600 ms in all three runs. That is the first load to reach most processes, so I suspect that they find the hub late and dial every shard. It is not traced.

## What a border's bytes are

The [million-sensor run](million-third.md) sent 1.7 MB/s more for each shard than one shard alone, and we blamed calls between shards.
So 200 full subregions of `masking` ran as one shard and as two, with TLS, `--past 10m`, and `levee load --subregions 0-199 --set streams=64 --set everywhere=0`.
Each ran once, on 3 cores of a busy machine. These are TCP payloads from `ss` over 20 s, without storage links.

| KB/s that control processes send | One shard | Two |
|---|--:|--:|
| To clients | 1,573 | 1,660 |
| To their twins | 355 | 368 |
| To the other shard, on links | | 29 |
| To the other shard, in calls | | 227 |

A counter in the handler divided those calls, with headers estimated and streams left out.

| Calls | A second | Headers, KB/s | Bodies, KB/s |
|---|--:|--:|--:|
| Parts of answers | 28.5 | 33 | 141 |
| Lists of nodes | 4 | 4 | 19 |
| Records and news | 12 | 12 | 4 |
| Health, the twin's included | 14 | 14 | 0 |

**This border costs 0.26 MB/s, which is about a seventh of that growth.** Headers are a quarter of its calls, so no shorter token or request can meet the target.
The earlier border, with three times the calls for parts, would be a quarter of the growth.

The rest is not traced. Two shards have no hub, and this load had no whole-levee query. Clients' second requests are another suspect: for 305 answers a second, control took 317 requests as one shard and 333 as two.
Answers to clients are most of the bytes, and the large run's waits were far longer.

## What width costs a full shard

200 full subregions of `storm` with `--past 15m` ran as one shard and as two, under one kind of `levee load` at a time. Each figure is one sample of 12 s, on 4 cores of a busy machine, so cores are good to about 0.1.
Bytes are TCP payloads on loopback, where nothing is compressed. Every load also reads the lists from each process once a second.

| Load | Control cores: one shard | two | two, after the change below | KB/s to clients, two shards | KB/s across the border |
|---|--:|--:|--:|--:|--:|
| None | 0.43 | 0.34 | | 0 | 42 |
| Only the lists | 0.32 | 0.26 | 0.26 | 272 | 185 |
| 300 queries a second and 64 streams | 0.63 | 0.61 | 0.55 | 6,345 | 336 |
| 40 a second about every subregion: up to 15 minutes | 0.60 | 0.69 | 0.51 | 8,866 | 782 |
| … as the `watch` queries ask | 0.66 | 0.84 | 0.59 | 4,209 | 531 |

**The change:** `AppendRecent` refused a query with any bordering subregion, and now leaves only those parts to the slower path. A query about 200 subregions in two shards fell from 11 and 15 ms to 6 and 8, which is what it costs in one.
That is more than I expected, and some may be the machine. In shards of 8, where four parts border, it can gain little: all parts together are 8% of that profile.

Second requests were no factor with room to spare: control took 301 to 308 requests a second for 302 answers. [The large run's entry](million-third.md#what-limits-the-figures) uses these figures.

## On a quiet machine

`PAST= FLAGS='-settle 15s -for 4s' bench/width/run.sh`, on 6 cores of a virtual machine that ran nothing else. Every answer was right.

| Commit | Its cores waited for the host | Idle cores | One client's median | At one process: identical | varied | Spread: identical | varied |
|---|--:|--:|--:|--:|--:|--:|--:|
| `294362d5` | 0.1 s | 1.06 | 12.7 ms | 1,249 | 1,110 | 846 | 836 |
| `294362d5` | 0.1 s | 0.83 | 11.4 ms | 1,377 | 1,350 | 888 | 859 |
| `d3aab1f2` | 66 s | 1.33 | 21 ms | 692 | 637 | 188 | 412 |
| `294362d5`; 4 answers were `unavailable` | 144 s | 1.64 | 45 ms | 268 | 219 | 38 | 26 |
| `29bbd5bc` | Not recorded | 1.20 | 20 ms | 719 | 533 | 167 | 312 |

So most of the earlier miss was the machine's. The last row is from another virtual machine, so it cannot be compared with the first two. In it, all 50 whole-levee streams, one at each process, were refused for overload.

**The limit of answers.** A round takes 12 ms when one client has it, and keeps 3.6 cores of control busy meanwhile. 32 clients that each wait for a round that begins after they ask can have at most 2,700 a second.
At one process a round takes 22 to 27 ms, since each answer adds 0.4 ms for its parts, merging and decoding. Spread, it takes 32 to 35 ms: each query also crosses to the hub and back, and wakes a process of its own. The target needs 32 ms on average.
The profile of that load is flat: system calls 20%, links 13%, timers 10%, parts 8%, the scheduler 7%.

**Spread queries suffer most from a shortage of CPU.** On 4 busy cores, as a network's first load, they got 9 to 139 answers a second in six runs, and in two of those many were `unavailable`. After other loads they got 424.
A process that finds the hub 100 ms late asks all 25 shards itself, and then leaves the hub for 2 s, which multiplies the work. That fits, but I did not count the calls, and it is not mended.

**Idle.** These are the messages a second that a process in the middle of five such shards sends, as the mean of its two replicas, counted in the simulator.

| Design | Words | Asks | Replies | All |
|---|--:|--:|--:|--:|
| As it was | 52 | 12.7 | 11.8 | 94.6 |
| A step takes five neighbouring nodes, and sends their asks together (committed, then replaced) | 52 | 5.7 | 11.8 | 87.6 |
| A follower makes all its asks at once, each heartbeat (committed, then removed) | 52 | 3.7 | 11.9 | 85.7 |

I expected the first to gather the replies too. It also moved each probe to another beat, and three tests of faults failed. In turn on 4 busy cores it took 1.11, 0.79 and 1.14 idle cores, against 1.27, 1.11 and 1.13. The second, at `35ad0a37`, passed the package's tests and 36 campaign seeds. It has not been timed, and its three lines would take `control` over its limit of size, so it is left out for now.
The words are the floor, since they set how soon a hung leader is left: 20 to the twin, and 4 to each of eight peers. A full shard has only four such peers.

## A stream at each process

The same command on 6 cores of a quiet virtual machine, three times for each commit in turn. Every answer was right and `complete`.

| | 0.5.0 | `59ccecfd` |
|---|---|---|
| Of 50 whole-levee streams, those that failed | 50, 17, 50 | 0, 0, 0 |
| Control cores meanwhile | 5.3, 4.0, 3.9 | 2.1, 2.0, 2.3 |
| Idle control cores | 0.99, 1.13, 1.05 | 1.05, 1.05, 1.27 |
| Identical answers a second, at one process | 1,119; 1,102; 1,227 | 1,063; 1,044; 839 |
| Varied ones, spread | 710; 780; 708 | 752; 698; 659 |

So the streams that went 2 s without a label no longer do. I did not trace which change did that. The median of identical answers at one process is 7% lower.
