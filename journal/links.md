# Links between processes

Every query waits for a probe's round trip to about 18 storage nodes, and 200 storage processes have to share two cores with everything else. So the cost that matters is that of one small message to an idle process.

## Frames on TLS, not RPC

The nodes exchange one-way messages that may be lost, and already match replies to requests themselves. An RPC library would add HTTP/2 framing and its own reader and writer goroutines to each, and would block or queue without bound where a state machine must do neither. I chose length-prefixed frames on `crypto/tls` on that argument. I did not build a gRPC version, so there is no number for it.

`Send` encrypts and writes on the caller's goroutine. The socket under TLS never blocks: what the kernel will not take goes to a backlog with its own goroutine, and a peer 16 MiB behind is dropped. A storage node answers a probe on the goroutine that read it.

One rule keeps the protocol simple: a connection never skips a frame. A full backlog ends the connection, and so does the end of an injected cut.

## The runtime's monitor thread

The first full-size run (storm, 200 subregions, baseline code, a busy 32-core VM) used 1.5 cores in storage with no queries and 3.8 at 300 a second. I expected signatures and `fdatasync`. `perf record -e cpu-clock` on 40 storage processes showed `runtime.sysmon` at 25% of all samples in both cases, twice `fdatasync`'s share when idle. Any ordinary system call wakes that thread from its sleep, and it then polls every 20 µs until the process is idle again.

Reads and writes on a non-blocking socket cannot block, so `link` now makes them with `RawSyscall`. Two 40-subregion clusters ran side by side:

| Storage CPU, cores | Ordinary calls | Raw calls |
|---|---|---|
| No queries | 0.30 | 0.23 |
| 60 queries a second | 0.70 | 0.54 |

The monitor fell to 9% of samples; timers and the disk still wake it. Query waits in that run (p99 46 and 62 ms) say nothing, since the machine's load average was 36.

## Smaller choices

- Pebble's default compaction scheduler has a 100 ms ticker, which is 2,000 wake-ups a second over 200 processes. The store has a scheduler of its own, without one.
- A Sync is an empty synced record in Pebble's log. Pebble's option comments do not promise that this covers earlier writes, so I read `rotateWAL`, which syncs a log before it opens the next. A test on Pebble's crashable file system checks it across several rotations.
- The first certificates were Ed25519. Browsers do not accept those, and the same CA signs the console's, so they are P-256.
- On one machine each process takes any free port and leaves a note of it. Fixed ports would stop two clusters, or two tests, from running at once.
