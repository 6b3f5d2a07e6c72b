# Sharing a control process between clients

## The problem

Past capacity one client must not starve the others or the audit, and memory must stay bounded. Everyone may hold the same token and
sit at the same address, so the token does not tell clients apart. A query is also three different things in turn: a wait for storage
nodes, a computation, and a write to a socket that the client may never read.

## What was chosen

One limit on requests in progress cannot serve all three, so `admit` counts places, cores and bytes apart. A request holds a core only
while it computes. Cores go to the client that has used least. For places and bytes a client may take no more than it leaves free,
which needs no quota to be configured and always leaves room for a newcomer. A client is an address, a token and a `User-Agent`.

Not built: a rate limit for each client, since no one number suits both 2 cores and 32; and fairness by connection, since a greedy
client opens more of them.

## Large answers

The label goes in a header, and is known only once every subregion has been read. Reading twice, first for the label and then for the
rows, would let the two disagree. So the rows are read once and kept at 32 B each, and only their text (about 80 B) is streamed.
Spooling to a file was considered and not built. A limit of a million entries bounds one answer, and the gate bounds them all.

## What went wrong

- **The gate first had as many cores as the process.** On rereading, that meant no request could ever wait in it: a goroutine that is
  not running cannot ask for a core, so the queue would form in Go's scheduler, first come first served. It now has three quarters.
- **Quick refusals were themselves the overload.** `go run ./bench/postgres -workloads besieged` has 2,000 connections ask for flood
  answers and ignore `Retry-After`, and 100 more read nothing, while a third client asks 300 times a second. All on 4 cores, three runs:

  | | Refusals a second | The modest client's p99 | Its answers that were `unavailable` |
  |---|---|---|---|
  | Refuse and read the next request (79e76ff) | 19,000 to 22,000 | 469 to 523 ms | 0, 4 and 7 of about 1,200 |
  | Refuse, then leave the connection unread for 250 ms (724f4ee) | 2,800 to 3,400 | 71 to 118 ms | none |

  The `unavailable` answers said that a healthy node was down: its reply had missed the deadline. The second commit also changed how
  probes are paced, so not all of the gain is the rest.
- **Queries about old data went to storage before the gate.** They share a node's queue with the audit, so a burst could have put the
  audit behind for everyone. They now take turns, eight at a time.
- **A window ending in 2199** passed the size check, which counts only time up to now, and would have made the ledger look for 16
  million pages. Found by reading the loop; the ledger now stops at the last period that can hold a reading.

## Failing over

The client asks a second replica after 450 ms without a byte, just over the 400 ms that a healthy one may wait for a storage node.
At first it tried a failed replica again after 3 s. In a drill with one replica paused for 20 s, about 8% of queries then paid the 450 ms.
It now asks `/readyz` in the background instead.

The same drill cut a replica from all its storage nodes. It answered 200 with every part `unavailable`, which is true, so no client
left it. Refusing with 503 would be wrong when the storage nodes really are down. It now marks such an answer, and the client keeps
it only if the twin has no better.

## The duty engineer in a crowd

Fair shares gave the engineer one share in 2,001. There are now two lanes, and a shard call names its client and lane.

- **Memory.** Every waiting query took a pooled answer of up to 1 MB before it waited, and was counted by the rows in it. It now takes one only once it has a
  core, and is counted by capacity. That still left 767 MB under siege, as garbage; a soft limit that gives way to what is in use made it 535 MB.
- **Cost.** Ordering by who would finish a *turn* first made a cheap query wait 457 ms behind 900 dear ones, all half done. Ordering by who would finish the
  whole request brought it under 8 ms.
- **Slow downloads.** Spooling to disk was considered again, and would need a bound of its own. Cutting off the slowest was not enough: 40 readers that asked again
  at once won all the room that was made, and an honest one got no proof. A client that was cut off, or has just been refused, now cuts off nobody.
- **Refusals.** The rest of 250 ms after each is gone. A fixed 5,000 a second for each core was still too many on two crowded cores: the engineer's p99 was 783 ms,
  against 113 ms at 1,000. The pace now falls as the process lags.
- **Labels.** My first fix put a deadline off by how long a byte that the process sends itself had lain unread. On two crowded cores, 155 of the engineer's
  queries still called healthy nodes down. A probe and its reply wait in several queues, and the storage node wants the same cores. With 30 times the recent lag
  as grace, none did in the runs that followed. Waiting longer costs only time.

## Where a slow refusal waits

Under siege a refusal's p99 was 633 ms among the floods, and 3,560 ms among clients that read nothing. The target is 100.
The commit "Time each stage of a refusal in a crowd" times every refusal but those of clients that ask before `Retry-After` is up.
These are twelve rounds of `go run ./bench/postgres -workloads besieged -each 3s -rounds 2`, on 4 cores of a quiet 32-core AMD EPYC. Times are in ms: the range of the rounds' means.

| Who is refused, and why | How many | In all | Until the handler begins | Probes | **Waiting for a first core** | After that |
|---|--:|--:|--:|--:|--:|--:|
| Floods, for the backlog | 23,604 | 0-3; the slowest 83 | 0-3 | | | |
| Floods, for memory, in second rounds | 618 | 493-948 | 0-2 | 24-46 | **443-915** | 0 |
| Every row, unread, for memory | 748 | 1,259-3,719 | 17-134 | 32-57 | **929-3,630** | 21-333 |

**Both misses have one cause: memory is asked for only once a query has a core.** The backlog's 250 ms limit who may join the queue, not how long those in it wait.
The queue serves whoever would finish first, so a query of 100 subregions waits longest. Seven more of those were refused after 2.7 to 3.8 s, when they were admitted a second time and met the backlog.

The floods' p99 was 27 to 55 ms in each network's first round, where at most 2 were refused for memory. It was 522 to 943 in its second, where 2 to 11% of the refusals were. Why the rounds differ was not traced.

We had guessed at 2,000 connections that open at once. That was wrong: no flood's first request was refused.
With the connections open beforehand ("Try a crowd whose connections are open beforehand"), which was half of the rounds, the second rounds' p99 was 556 (522-717) ms, against 723 (686-943).

These were weighed, and not built:

- **Refusing at once while memory is short** would not help those that joined the queue while it was free.
- **Refusing whoever has waited for 100 ms** would meet the figure, by turning away queries that are now answered. In a crowd a wide query might never be.
- **Reserving an estimate of the rows at the door** removes the cause. It needs a count of the rows in a range of values that costs next to nothing, and `costOf` knows only of subregions and time.
  It would also turn away a burst of wide queries that are now answered one after another.

## A query that has queued is owed its memory

One that finds memory short over 25 ms after it came lets go of all that it has, waits in line, and begins again. While that line is long, new queries like those in it are refused at the door. This needs no estimate.

These are two rounds of `go run ./bench/postgres -workloads besieged -each 6s` for each, one version after the other, on 4 quiet cores.

| | `25d72119` | With the gate of `74b25f9d` |
|---|--:|--:|
| A flood's refusal, p99, ms | 1,117; 629 | 49; 9 |
| That of a client that reads nothing | 6,184; 656 | None was refused |
| The duty engineer's p99 | 29 and 57 | 52 and 75 |
| Floods answered a second | 487; 538 | **317; 298** |
| Answers of every row begun a second | 1.3; 3.0 | 4.1; 5.5 |
| Most memory, MB | 939 | 954 |

- **The first version, `1c13adec`, gave up after 500 ms at the head of the line.** Floods' refusals took 20 to 55 ms, but a few wide queries were still refused after 3.7 and 11 s. We took it that their memory was held by queries that waited for a core, and the line now waits for those too.
- **Two fifths fewer floods were answered.** Wide queries that had been refused now got cores, and about nine of them in line closed the door on everybody. Since `288ca2bb` the line turns away only queries that cost over half as much as those in it. That [did not cure it](#why-fewer-floods-were-answered).
- **Some refusals can still come late:** when a client's own answers fill its share, in a call from another shard, for a proof's text, an export or a stream's first answer, when nobody will give memory up, and after 10 s in line.

## Why fewer floods were answered

With `-workloads besieged -each 12s` the loss was still a half. We had blamed the door. A profile showed that the 100 wide queries, which are now all answered, took most of the crowd's CPU, in three ways:

- Each left 5 MB of excerpts before it was known to be an export, in the room that the floods' excerpts need. Since `f4de0005` its first rows foretell its size.
- Its rows grew by a quarter at a time, which was two fifths of all the work on answers. Since `5741ff5d` they grow up to threefold.
- Compression's share was looked at when a request came, so a crowd that came together was all compressed. Since `2b9ac56a` it is looked at when the answer begins.

These are all the rounds, on 4 quiet cores. They are from three sittings, in each of which `25d72119` took turns with the others. No query on duty failed.

| | Floods answered a second | A flood's refusal, p99, ms | That of a client that reads nothing | The duty engineer's p99 |
|---|---|---|---|---|
| `25d72119`, with no line for memory | 550, 551, 634, 646, 1,454, 1,827, 1,840, 1,912 | 40 to 870 | 585 to 5,335 | 30 to 44 |
| With the line | 286, 328, 408 | 16 to 30 | None twice; **10,930** | 32 to 45 |
| **With all three changes** | 1,053, 2,896, 3,350 | 10 to 22 | None | 18 to 32 |
| Without the first | 840, 1,489 | 11 to 12 | None | 18 to 28 |
| Without the second | 489, 638 | 17 | None | 32 to 37 |
| Without the third | 623, 704 | 11 to 41 | None | 21 to 30 |

The rate varies threefold between rounds of one version. That was not traced. On two busy cores, before the third change, wide queries were still refused after 10 s in line.
In `crowd`, the duty engineer's p99 was 45 and 48 ms, and a refusal's 33 and 35.

**The benchmark had a fault.** Its crowd always asked control 0, while the duty engineer asked the leader. Three rounds gave over 6,000 floods a second, with the measured process's memory at rest. We take it that control 1 led, and left those out. The crowd now asks the replica that is measured. In every round above, that process's CPU or memory shows the crowd.
