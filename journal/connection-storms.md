# Connection storms

A rehearsal on separate 2-core machines collapsed with no fault, under 300 queries a second. One `levee load` lost 92% of its queries and held 4,000 connections, while the control machines were partly idle. Nearly all benchmarks use loopback, where there is no TLS, so none had seen it.

## The cause

`bench/storm/run.sh` shows it on one machine. A client that was short of CPU failed 6,174 of 6,217 queries, and a profile had 69% of its time in dials. A handshake costs several times what a query does, and five things made more of them when anything was slow:

1. `net/http` dials for every request that finds no idle connection, and finishes the dial even if the request has got another, or has ended.
2. A request that is given up closes its connection. That was every hedge that lost, and every call for another shard's watermark that took over 50 ms.
3. A slow query was sent to four processes.
4. A refusal for overload was repeated at another shard, which passed it back to both replicas. Later queries then went that way first.
5. Each slow call between shards made its own `/readyz` check.

It is old. Releases 0.2.0 and 0.4.0 collapse in the same benchmark.

## The options

The client shares its core with 12 busy loops for 6 s of a 20 s load of 9,281 queries (`RATE=450 STALLS=client-crowded`). Only the client varies. Each row is one run, on a machine that was busy with other work, so small differences mean nothing. The last column is the p90 wait of the queries of the last second, 11 s after the stall.

| Client | Failed | Connections | Its CPU, s | Wait at the end |
|---|---|---|---|---|
| As it was | 6,960 | 27,897 | 28.4 | timed out |
| TLS session resumption | 7,166 | 30,932 | 25.2 | timed out |
| Losers finish | 7,207 | 25,914 | 24.7 | timed out |
| A budget for hedges, and no retry through another shard | 4,116 | 15,479 | 19.1 | 8.1 s |
| Dials take turns | 1,250 | 2,706 | 9.1 | 9.2 s |
| Turns, losers finish | 64 | 2,762 | 11.8 | 6.6 s |
| Turns, budget | 3 | 1,753 | 9.6 | 2.6 s |
| **Turns, budget, losers finish** | 11 | 1,288 | 6.4 | 44 ms |
| HTTP/2 | 767 | 944 | 6.1 | 395 ms |
| HTTP/2, turns, budget | 64 | 414 | 5.2 | 42 ms |

The commit "Try HTTP/2, session resumption and each part of the storm fix alone" has them all.

The first guess was that cancelled hedges were the main cause. The dials were: letting losers finish gains nothing until those are bounded. Resumption saves only the certificates, and the key exchange costs more.

HTTP/2 with turns recovered 2 s sooner than the chosen design, and needs them too, since `net/http` dials for every request until it has a connection. It lost on the usual case. These are microseconds of CPU a request, both ends together, against a server that does nothing else, in three alternate runs:

| Body | Before | Now | HTTP/2 |
|---|---|---|---|
| 2 KB | 135 to 229 | 128 to 140 | 139 to 170 |
| 100 KB | 392 to 420 | 412 to 481 | 583 to 648 |

It would also put health checks behind large answers on a narrow or lossy link. That was not measured.

## What is in

- **Dials take turns** (`dial.Gate`): four at once to a server, for all a program's clients, and two more for each millisecond of round trip. A fixed number would leave a distant replica short of connections just when all queries move to it. The round trip is the kernel's, since a starved program would take its own waits for distance. A dial is dropped if its request no longer needs it.
- **A request that is given up has 5 s and 128 KB to finish**, over TLS. Actions and long work are still cut off at once.
- **Only hedges in vain have a budget**, since every query must be able to leave a failed server at once. With all servers slow, 3,000 queries made 12,000 requests, and now make under 3,600. At first every request paid off some of the debt, which let hedges out in waves (3,899). Now only prompt ones do.
- **A query about one shard stays there** if that is overloaded. A wider one may still go to another, which can answer for the rest.
- **Slow calls to a shard share a health check.**
- **A server's handshakes take turns**, and it reads its sockets between them, so that they do not look like a shortage of CPU. The gain of these last two was not measured alone.

Dials through `HTTPS_PROXY` take no turns. A client that lacks the CPU for its load for good still loses most queries, since they wait in order until their time is up.

## Recovery

At 300 queries a second, waits were back to normal 2 to 6 s after a paused client, a crowded client or a paused shard, and no query failed.

After 6 s of crowded control processes it is slower. Four runs failed 478, 2,006, 1,881 and 270 of 6,217 queries. In the last three, the wait 11 s after the stall was still 5.3, 7.4 and 1.1 s, and falling by 0.8 s each second. The client was itself starved by other work, and the last run gave it a larger share of its core. That is the likely cause, but a quiet machine has yet to show it. A distant site failed no query in one run, and 39 in another whose waits were 1.6 s before the fault and 3.1 s at the end.

## What it costs

With TLS, 16 subregions and no proxy, the faults of `bench/failover` gave a slowest query of 0.07 to 0.43 s for a control process that was killed, paused, cut off or distant. A narrow link gave 0.83 and 1.11 s, on a busy machine. No promise was broken in 40,447 answers.

These are CPU seconds of all four control processes for 4,654 queries in 15 s, with 24 subregions and no stall but what the machine's other work caused:

| Release | Three runs | Failed queries |
|---|---|---|
| 0.2.0 | 31.2, 10.7, 21.7 | 1,403, 0, 520 |
| 0.4.0 | 24.1, 27.4, 36.2 | 4,005, 2,894, 3,840 |
| Now | 11.5, 11.4, 10.9 | 0, 0, 0 |

So a storm doubles or triples the CPU, and without one the cost is about that of 0.2.0. Full shards were not compared. In the rehearsal's profiles, handshakes took 11 and 21%, and the rest was spread thin: reading storage's messages 24%, queries 12%, ticks 11%.

## The rehearsal's odd statuses

Both are explained from the code, not from a trace.

- **422 from `/shard/answers`.** A query that is read over 3 s after it was sent looks like one from a clock that is behind. These had waited in the storm. On a LAN their callers had given up by then.
- **400 from `/shard/watermarks`.** The caller's 50 ms ran out between its headers and the end of its body. That now counts as 408.
