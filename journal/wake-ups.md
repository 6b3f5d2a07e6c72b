# What wakes a storage process

## The problem

The whole network takes about 2.5 cores, and the target is 1.5. A storage process does little, so its cost is mostly that of being woken: about 85 µs each time, on a virtual machine whose idle cores halt.
I wanted to know which wake-ups could go before tuning anything.

## Where they come from

`strace` and `perf` on `peak` with 60 subregions and no queries, and on `storm` with 50 subregions and 75 queries a second, which asks each node as often as 300 do at full size.

| Cause | A second, for each node | Can it go? |
|---|---|---|
| Probes | about 24 with queries | Only by making queries wait for each other. Within the 10 ms that a query may wait on a LAN, few ask about the same node |
| Frames from the simulated radio | about 20 | They are already gathered for 10 ms. A real node has no such socket |
| Timers | about 8, each waking the process up to four times | Tried, below |
| Batches, copies and shares, with their syncs | about 5 | They are already 3 s apart |

With queries, Pebble's log and its syncs took 7% of a storage process, and all of the node's own logic 8%. The scheduler and its poller took 31%. So a plain append-only log in place of Pebble
could save a twentieth at most, for a new stored format and new checks for a damaged disk. It was not built.

## The first attempt

Four networks ran side by side for 24 s, on a machine that was busy with other work.

| Cores (and context switches a second) | Storage | Control | Sensors |
|---|---|---|---|
| As it is | 0.262 (3,954) | 0.323 (6,082) | 0.064 (371) |
| Timers as timer files in the poller, which wake a process once | 0.246 (3,385) | 0.327 (6,383) | 0.057 (191) |
| … and control processes on 2 threads | 0.239 | 0.287 (5,659) | 0.057 |
| … on 1 | 0.240 | 0.264 (4,260) | 0.057 |

I had expected the timer files to save a fifth of storage, since the monitor thread had 12% and the poller woke twice for each timer. They saved 6 to 9%, and 3% of the whole, for more `unsafe`.
I had also expected that a control process wastes most of its time in idle threads that spin, and that it should take more threads only under load. One thread saves a fifth of control, and made the p99 worse.

Neither was kept then. What is left is the probes: each is two wake-ups, at a rate so low that nothing is in a cache. The target of 1.5 cores needs fewer of them, and so a longer wait on a LAN.

## The second attempt: many small things

The target became 0.8 of release 0.4.0's cores. No function has a tenth of any process. A storage node's probe costs 60 to 70 µs at the usual rate and about 20 under load,
since each process wakes with cold caches. So I went for wake-ups, and for the memory that each one touches.

Two or three builds ran `peak` side by side on 3 cores, with 50 to 80 subregions, 1.5 queries a second for each, and stores on tmpfs unless a row says otherwise. CPU is from `schedstat` over 20 s.
Each row is one run. Roles that a change leaves alone differed by up to 3%, so smaller gains are marked as taken from `perf`.

| Change | Its own gain |
|---|---|
| Timers are timer files, and are put off once needless. Control has one for all its links. A gateway's receipts go in one write | Not run alone. With the next two: 11% of the whole, on a disk. So about 4% |
| The simulated radio holds a gateway's ordinary frames for up to 200 ms | Storage 12%, radio 14% |
| Control's reader polls with a raw call, and itself sends to up to three links | Control 2%, and 15% of its context switches |
| A probe and its reply take no new memory, and storage looks at its vitals every 5 s. Measured with the smaller heap below | Storage 12% |
| Huge pages for the heaps of control, radio and sensors | 9 to 11% of each, with the heap collapsed every 20 s. What is kept gives advice at the start, and had 77 to 90% of their memory in such pages |
| A short query's reads and writes do not wake Go's monitor thread | Control 7%, and a third of its context switches |
| A reading's truth is written without reflection | Radio and sensors about 4%, from `perf` |
| A beat's steps take five nodes, not two | Control 5% |

| 64 subregions: cores (context switches a second) | Storage | Control | Radio | Sensors | All |
|---|---|---|---|---|---|
| 0.4.0 | 0.240 (4,626) | 0.297 (6,226) | 0.106 (997) | 0.093 (1,469) | 0.736 |
| `41c22e3b` | 0.174 (3,079) | 0.244 (3,287) | 0.086 (671) | 0.087 (826) | 0.590 |

At full size on those 3 cores, load included, `41c22e3b` held every guard with 1.59 cores, and 0.44 for the load. 0.4.0 collapsed there, and missed five guards. Each ran once, on a busy host.

With 60 storage nodes and control on one core, `bench/postgres -storage same` gave 1,929, 3,359 and 5,108 answers a second for 8, 32 and 256 clients, against 905, 2,451 and 4,198 before. Rounds differed by up to 1.7 times.
In a crowd the duty engineer's p99 was 98 ms against 49 in three rounds, and with storage elsewhere 158 against 145 in eight, while the crowd got about three times the answers.

### What had to be kept right

- **When a node is due did not change.** The state machines' `Due` is what the simulator runs. Only the timer that serves it is new, and that still rings at least once a second, whatever the clock does.
- **A held frame moves no deadline.** The radio says how long it held each. The node dates its contact and its batch from then, so a cut shows as soon as before. Alarming readings, resends, couriers, failures and a hail's ack are never held.
  The watermark's median lag rose by 0.1 s at most.
- **The runtime's timers go ahead of sockets, and a timer file does not.** A control process that lags therefore sets both, or its peers would take it for dead.
- **Those timers also woke the monitor thread,** without which nothing is preempted. A reader that never has to wait, and any long work, now wakes it.

### What lost

| Tried | Gain | Why not |
|---|---|---|
| A query that waits for a late node puts off its other probes (`247add13`) | 4% of the whole | It helps only beside an overloaded node, and those queries' median rose from 46 ms to 49 and 54. I had expected 10% |
| Control on one thread | Control 16% | The p99 went from 40 to 70 ms |
| Huge pages for storage heaps | Storage 7% | 3 MB for each node |
| Huge pages for the program's text | 2%, within the noise | The kernel had already given them |

### What it cost: a short query beside a large answer

On one thread, a short query was sent 10 ms after one for 50 MB. Builds took turns, in three rounds of about 27 pairs, on tmpfs and a busy machine.

| Build | The short query's median, ms | Its p90 |
|---|---|---|
| Before timer files (`599d3a69`), six rounds | 12 to 23 | 27 to 45 |
| With them, six rounds | 19 to 26 | 55 to 79 |
| … and the monitor thread woken after each turn (committed, then replaced) | 24 to 26 | 52 to 58 |
| … and large writes made as usual too | 21 to 25 | 42 to 62 |
| Kept: after each turn of 2 ms, a request that nobody queues behind waits for one pass of the poller | 10 to 13 | 16 to 23 |

I had blamed the sleeping monitor. But even awake it polls only every 10 ms, and a query needs several polls. The large answer's own median was 168 to 178 ms, against 151 to 174 without the waits.

### What it cost: the duty engineer in a crowd

`bench/postgres -workloads crowd -storage same -subregions 40` on one core. Each figure is the median of a run's eight rounds, which differed by up to nine times.

| Build | Her p99, ms |
|---|---|
| `599d3a69`, whose measured replica led no node afterwards | 59, 120 |
| With timer files | 189, 174 |
| … and the shedder's `mostLag` at 15 ms, not 30 | 73 |

The lag meter's mark used to wait twice, for a goroutine and then for the poller, and now waits once. That is probably why more of the crowd is let in.
The lower limit is not in force: it has had one run, and nothing shows yet that it refuses no query in `peak` or the drills.

In `calm` the healthy watermark's p99 was 5.5, 4.6 and 3.9 s over 50, 150 and 210 s, against 3.9 s each time before. I found no cause.

### Memory

The program had grown by about 0.5 MB in each storage process and 9 MB in each radio. Every process compiled 30 patterns, a template and the tree of commands that it never used, and a radio kept all of each sensor's keys to check receipts.
With 50 subregions, mending those took storage from 433 to 382 MB and the radio from 101 to 84. Huge pages give some back. With 64 subregions all processes have 959 MB, and 0.4.0's have 968.

### What is left

A storage node is still switched to about 45 times a second, 27 of them for probes. Without fewer probes or fewer processes the floor of 0.1 to 0.2 ms a reading is out of reach: storage and control take 0.87 ms in `peak`, queries included.

An idle control process of a small shard takes 0.042 cores, and took 0.053. About half is the 100 signs of life that it sends and reads each second. Followers could send other shards fewer,
but beyond 150 ms their echoes would count as late. I estimate that to save 14%, and left it.

## At full size

`levee bench peak --seed 63301 --for 80s` on 12 cores, 0.4.0 and `69f59fb7` in turn. No promise broke, and every guard held. The host was short of CPU in three of the six runs.

| Run | Cores | Memory, MB | Time to surface, p99 | Waited for the host |
|---|--:|--:|--:|--:|
| 0.4.0 | 2.33 | 2,926 | 0.75 s | 1 s |
| New | 3.25 | 2,894 | 0.95 s | 523 s |
| 0.4.0 | 3.52 | 2,924 | 0.84 s | 433 s |
| New | 2.20 | 2,878 | 0.74 s | 125 s |
| 0.4.0 | 2.18 | 2,919 | 0.74 s | 0 s |
| New | 1.77 | 2,879 | 0.71 s | Not known apart |

**400,000 sensors collapsed** on 32 cores, at 3,000 queries a second. We had guessed that ten times 1.8 cores would fit. The network took 25 cores and 41 GB, the simulator fell 7 s behind, and nine queries in ten got no answer.
Two silence alarms were false, and no other promise broke. It was run once, just after the last run above, and the two together waited 148 s for the host. [It has since been traced](collapse.md).
