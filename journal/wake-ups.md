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

## What was tried

Four networks ran side by side for 24 s, on a machine that was busy with other work.

| Cores (and context switches a second) | Storage | Control | Sensors |
|---|---|---|---|
| As it is | 0.262 (3,954) | 0.323 (6,082) | 0.064 (371) |
| Timers as timer files in the poller, which wake a process once | 0.246 (3,385) | 0.327 (6,383) | 0.057 (191) |
| … and control processes on 2 threads | 0.239 | 0.287 (5,659) | 0.057 |
| … on 1 | 0.240 | 0.264 (4,260) | 0.057 |

I had expected the timer files to save a fifth of storage, since the monitor thread had 12% and the poller woke twice for each timer. They saved 6 to 9%, and 3% of the whole, for more `unsafe`.
I had also expected that a control process wastes most of its time in idle threads that spin, and that it should take more threads only under load. One thread saves a fifth of control, and made the p99 worse.

Neither was kept. What is left is the probes: each is two wake-ups, at a rate so low that nothing is in a cache. The target of 1.5 cores needs fewer of them, and so a longer wait on a LAN.
