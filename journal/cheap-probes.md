# Making a probe cheap

Promise 4 makes each example query wait for fresh replies from 18 storage processes. With 200 of them and both control processes on 4 cores,
that left Levee at a seventh of PostgreSQL's rate with 8 clients. `perf` put a probe at about 70 µs: 39 in the storage node and 30 in the control process.

All figures are from a virtual machine with 32 AMD EPYC cores, on which an idle core halts. Its host was busy, and the CPU that a query took
varied by a factor of 2 within minutes. Only settings tried in turn are compared, and a difference under a fifth means little.

## The floor

A throwaway program sent 18 datagrams at a time to 200 Go processes on 4 cores, which echoed them. The sender's own cost was 8 to 14 µs.

| The echo waits | Its CPU, µs: one sender, three |
|---|---|
| In the runtime's poller, with `net.UDPConn` | 62, 50 |
| In the poller, with raw system calls (as Levee already did) | 22, 14 |
| The same, without the second read that finds nothing | 21, 13 |
| On a thread in `syscall.Read` | 53, 42 |
| On a thread in a raw `recvfrom` | 19, 15 |

I had expected a blocked thread to win. It does not: any ordinary system call wakes Go's monitor thread, which triples the cost, and a raw one gains
nothing on the poller. So the transport keeps its one use of `unsafe`. The floor is 21 to 33 µs for both ends, so 18 probes cost two to four times what
PostgreSQL spends on a whole query. With 8 clients few probes can be shared, and half of PostgreSQL's rate is out of reach on this machine.

## What was kept

**One reader for all of a control process's datagrams.** There were 200 goroutines, and the runtime's poller woke a thread for each reply, and for each
probe too, since it also watches for room to write. The sockets now sit in an epoll instance of their own. One socket with `recvmmsg` would save more
calls, but a captured node could then fill the buffer that all replies wait in.

**A short way to answer.** A probe that finds nothing changed is answered with no allocation and no timer, on the connection that it came by. I considered
answering from published state without the node's lock. That would save a few cache misses, and let a wedged node pass for a live one. A property test
holds the short way to the long one. A storage node's probe fell from 39 µs to 20 to 24, and the control process's from 30 to about 20.

**Sending apart from reading.** I first had the reader send the next burst, to save a hop. It became the bottleneck, since a send that wakes a halted
core takes 12 µs. A goroutine for each burst, and `SCHED_BATCH` for storage nodes so that they do not preempt the sender, gave these answers a second, in two rounds:

| Bursts of 24 | 8 clients | 32 |
|---|---|---|
| The reader sends | 2,314, 2,514 | 5,135, 5,529 |
| Another goroutine does | 2,657, 3,065 | 5,484, 6,801 |
| … and storage nodes do not preempt | 2,780, 4,245 | 7,038, 8,262 |

On an otherwise empty machine the policy gave about a tenth. For control processes it gave nothing.

**Replies drive the sweep.** The old pacer paused for fixed costs, by timers that ring a millisecond late in an idle process. Once answers were cheap it left
over a core unused. The sweep now pauses only while more than 32 queries have their replies and wait for a core. Two ways to clock it were built, and run three times in turn:

| Median answers a second | Commit | 8 clients | 32 |
|---|---|---|---|
| A burst of 8 follows when a quarter of the last is answered | `fdbb69b` | 1,987 | 4,203 |
| A burst follows when at most 4 probes are on their way | `5f8aa09` | 1,607 | 4,028 |
| … at most 10 | | 2,054 | 4,272 |
| … at most 20 | | 2,182 | 4,987 |

The window is kept, at 18. Its lead is within the noise, but one slow node cannot stall it. With bursts of 200, which hardly sweep, 32 clients got 3,100 to 3,500 against 5,000.

**Smaller beats.** Every 100 ms a control process tended 20 nodes at once and held its lock for 0.55 ms, or 2 ms at p99. It now takes two at a time: 0.07 and 0.2 ms.
I expected that to bring the p99 at 300 a second to 2.5 ms. The wait for replies did fall from 5.5 ms to 2.0 in one run, but was 4.5 in another.

**Memory.** A storage node's Pebble has half the cache and memtable, its heap is not profiled, and a sensor process's heap grows by a quarter, not double.
Twelve minutes after a start, in one run each, all processes had 3,122 MiB (proportional set size) where they had 3,556: storage 2,021 for 2,296, and sensors 557 for 720.
That misses 3 GB, and it was still growing. At 300 queries a second they used 1.4 to 1.7 cores.

## What failed

- **Huge pages.** A storage node wakes with an empty TLB, so I collapsed its code, and then its heap, into huge pages. Nothing got quicker, and it cost 500 MB.
- **Less timer slack.** A sync holds a storage node's one processor until the monitor thread frees it. With 50 µs of slack for 500, the p99 at 300 a second was lower in three
  of four pairs, but all eight lay between 3.3 and 9.2 ms in no clear order. It costs CPU, so it stays at 500.
- **Ingest.** It takes 0.6 cores in storage nodes and 0.2 in control processes: 37 wake-ups a second for each node, with no part above a tenth but Go's scheduler. I left it alone.

## Result

`bench/postgres -workloads example -rounds 1 -each 2s` and then `steady` for 8 s, on a new cluster of each commit in turn, three times. No answer failed.
Levee had cores 0-3, and clients and sensors 4-7. The gain includes that of [cheap answers](cheap-answers.md).

| Median (range) | `7cfea8b` | `5f8aa09` | Against PostgreSQL | Target |
|---|---|---|---|---|
| 8 clients | 2,106 (2,015 to 2,138) | 2,891 (2,491 to 3,884) | 0.08, now 0.12 | 0.5 |
| 32 | 4,996 (4,404 to 5,073) | 7,213 (5,041 to 7,229) | 0.18, now 0.24 | 1 |
| 256 | 13,705 (13,544 to 13,869) | 21,708 (18,334 to 26,839) | 0.49, now 0.87 | 2 |
| p99 at 300 a second | 4.6 ms (4.4 to 4.8) | 4.3 ms (3.9 to 5.8) | | 2.5 ms |

All four are missed. PostgreSQL gave 23,000 to 30,000 a second that day, twice its earlier figure, so these ratios cannot be compared with older ones.
What is left is mostly the kernel's. A query takes about 15 probes with 8 clients and 5 with 32, and each is two wake-ups. Fewer would need a weaker promise 4, or fewer processes.
