# Making replicas add up

## The problem

A leader seemed to spend [1 ms on each query at a follower](any-replica.md#sixteen-replicas), and each node's probe and reply was a message of its own. Eight replicas should serve seven times what one does.

The figures are for the example query in the full `calm` network, on an otherwise idle virtual machine with 32 AMD EPYC cores. A throwaway client kept 256 connections to each replica, and checked only statuses and labels.
Each figure is one run of 3 s, and a difference under a fifth means little.

## What was weighed

| Design | |
|---|---|
| Hold the old messages, and write many at once | The switchboard already did some of that. Each still took a decoding, the lock and several allocations |
| One ask for a set of nodes, with one serial | A slow node would hold up the set, or the reply would need a serial for each node anyway. It would also change the rule in package `fresh` |
| Many asks in a message, and many replies, each with its own serial (chosen) | `fresh` and its model are untouched: to one node's ask, sharing a message is only more delay |
| Deal the nodes among the replicas | Each query would need several leaders, and every replica's failure would cause a takeover. Not built. It is the next thing to try, since the leader is still the limit |

No new wait was needed. A follower asks again as soon as it has a reply, or after a timer's grain. A leader replies once no probe is on its way, or after a grain.
A reply with holdings gets its own message: two captured nodes could otherwise make one so long that the connection between the replicas is dropped.

## What it gave

Each replica had 2 cores.

| | One replica | Eight | The leader's cores at 2,100 a second from its followers |
|---|---|---|---|
| A message for each node (`bec7a06`) | 8,418; 7,295 | 44,851; 41,338 | 1.32; 1.43 |
| Many in a message | 7,790; 6,990 | 47,841; 54,928 | 1.31; 1.27 |
| … with the two changes below, on another machine (`275e931`) | 10,226 to 11,486 | 54,617 to 63,959 | |

**I had the cause wrong.** The millisecond was hardly the messages. It was the 18 probes that a query needs while few queries share them, and those cost the same whoever asks.
At higher rates they are shared, and the old design already served 30,000 a second, with a p99 of 50 to 62 ms. Sharing messages gave about a fifth.

The followers used 1.2 of their 2 cores, which pointed to two other limits.

- A leader whose own answers wait for a core slowed its sweep to 50 ms, for its followers too. It now takes 13 ms while they wait. That pace came from a trial with each probe charged 60 µs, which cost 30,000 a second no wait.
- Three quarters of 2 cores was rounded down to 1.

The second raised one replica's rate more than eight's, so the ratio fell from about 7 to 5.5 while every rate rose. A saturated leader's followers still wait about 30 ms, and 256 clients cannot then fill them.
Separate machines were not tried.

Parts between shards went from JSON to Arrow, which the Go client already reads. Writing and reading 160 rows took 450 µs, and takes 100. A query across shards still makes two calls.

## Each fast path, switched off

One process on 4 cores, with storage elsewhere. Answers a second with 256 clients, in two rounds:

| Switched off | | |
|---|---|---|
| Nothing | 23,220; 22,361 | |
| Excerpts | 10,551; 10,356 | Kept |
| The pacer's window and its slowing | 9,669; 12,150 | Kept |
| The cork | 25,867; 23,484. Under TLS 17,005; 18,154, against 18,965; 15,091 | Deleted |
| The private epoll | 21,540; 18,548, and no change with 32 clients | Kept, though it gives under a fifth |

The epoll's one reader is also what gives a flooding node only its turn, and the test of that holds only with it. The second probe handler had already gone with the old link.

One process's profile is flat, and I found no gap to close. PostgreSQL spends about 290 µs on the example, so three times its rate leaves under 100 for an answer that takes 175.
With 32 clients, probes alone take most of the allowance.

## The duty engineer

The engineer went first at the gate, but waited for the same slow sweep as the crowd. Such a query's probes now pass the sweep, at a leader too. They do so only while other queries outnumber those on duty four to one,
since 256 clients with the operator's token must still share probes.

| The engineer's p50, p99, in ms, with `-alone` | `crowd` | `besieged` |
|---|---|---|
| Waiting for the sweep | 34, 83 | 23, 84 |
| Passing it | 2.8, 43 | 4.8, 38 |

Refusals were left as they were. Two thousand clients that never pause, refused 13,000 times a second, must wait 150 ms each on average. Not slowing that pace in a process that lags made no clear difference.

## The median wait of 1.4 s

One run of `levee bench peak` had that, after what looked like a stall of the machine. Two faults fit a small step of the clock, and which of them it was is not known.

- **The load** took each query's due time from the wall clock as it was at the start, and its end from the clock as it is. A step forward of 1.4 s would be added to every later wait. This fits best, and was found by reading.
- **A step back of under 2 s** is no jump, and the time for timeouts stood still until the clock had caught up. So did the pacer. A step of 1.5 s gave waits of 1.49 s on real processes.

I first meant to give timeouts the monotonic clock. But the clock's keeper tells a reply from before a jump from one after it by the two times moving together, so they still do, and a step back now only moves the base.

A stalled disk gave no long median. Pebble waits for its log when a memtable is full, under the process's lock, so the process looks paused and clients leave it. With one replica, queries wait out the stall.
