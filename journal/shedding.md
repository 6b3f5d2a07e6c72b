# Shedding queries on a machine that is short of CPU

## The problem

With 120 subregions confined to one core, 1,500 example queries a second made healthy nodes `unavailable` within 12 s. Two minutes after the load had gone, there was still no answer.
The gate shared out cores only once a query had cost its probes, and it knew nothing of the other processes on the machine.

## What was tried

The signal is how long a byte that the process sends itself waits to be read. The kernel's pressure figure covers the whole machine, and so misleads a process that is confined to some cores.
Each row is one run on a shared virtual machine, with 100 subregions on one core. The readings alone took 50 to 75% of it. The last column is 1,000 connections on duty at each replica, straight after the second.

| Design | 300 a second: answered | 1,500 a second | 2,000 connections |
|---|---|---|---|
| A limit on queries in progress | 106 to 293 | All `complete` or refused | Collapse |
| A limit on queries that begin after each sample, cut by a quarter | 243 to 296 | The same | Collapse |
| … halved, raised slowly, and kept for 10 s (chosen) | 156 to 246 | The same | Collapse |

I expected the first to be enough, since queries would go only as fast as the processes that they wait for. But eight at a time share no probes, so each cost up to three times as much, and the machine stayed full.
Queries that begin together do share them. Those on duty are limited only when they are a large part of the demand themselves. After these runs, the limit was made to rise a little faster, since a model of the machine showed it using under half the capacity.

Refusals were paced by leaving the connection unread afterwards. Behind a proxy that holds up whoever uses the connection next. A refusal is now held back beforehand, and only for a client that ignored `Retry-After`.

Once background work and disk writes had left the lock, and answers were cheaper, the same three loads were played again. No answer was `unavailable`, no node was called down, and waits were back to 6 ms within 3 s of the end.

In the drill `short-of-cpu`, 800 clients ask about 60 subregions on one core. One run had 17,497 `complete` answers, 16,056 refusals and nothing `unavailable`, and the shedding ended by itself.
With 500 viewers asking one core for answers of 900 KB, the duty engineer's p99 was 967 ms in the first 3 s, and then 117 and 95 ms.

## Limits

- The first burst meets no limit, since a shortage takes three samples to see. That is the likely cause of the collapses in the table.
- With the simulated field on the same core, a collapse can outlast its cause: see below.

## After a collapse

`levee up peak` ran on one core, on tmpfs, with 300 queries a second. Three busy loops took three quarters of that core for 30 s. Each row is one run on a loaded machine.

| Subregions | The field's processes | Answers again, after the loops end | With `deadline.slack` |
|---|---|---|---|
| 80 | On that core, with other work too | 21 s | 6 s |
| 100 | On that core | Not within 70 s | After 15 to 25 s, but it relapses for as long as it was watched, 90 s |
| 130 | On other cores | Not within 50 s | 55 s |

I guessed that probes kept the machine full: a late reply drew one every 20 ms for all of a grace of 4 s. Replicas that heard each other late also both led every node.
The slack ends both. With 3,000 queries a second and no loops, it took the answers from 23 a second to 182. The two were not measured apart.

But a profile of the collapse showed mostly real batches. Sensors that get no receipt resend, which took the simulated field from 0.35 of a core to 1.7. A real field costs the servers nothing.
A starved machine's storage nodes can still raise `node-down` alarms, since they do not answer for over 4 s.

Reports that wait for the CPU look like a fast clock. A round in which the process was short of CPU for over 5 s now gives no such verdict. That was found by reading: none of these runs refused a query for its clock.
A backlog at the end of an outage can still give that verdict for about 3 s.

## How long a refusal takes

The benchmark gave a p99 of 0.8 s, against an aim of 100 ms. But its crowds ignore `Retry-After`, and it counted the refusals that are held back for that. It now counts those apart.

These are p99s in ms, in three rounds of 3 s at `1e29c25f`, on 4 quiet cores: `go run ./bench/postgres -workloads crowd,besieged -each 3s`.

| The crowd | The duty engineer | A refusal | One before `Retry-After` is up |
|---|---|---|---|
| 2,000 clients ask the example | 53 (44-54) | 43 (37-48) | 1,400 to 1,700 |
| 2,000 ask for floods without a pause | 56 (41-64) | **633 (164-809)** | 1,450 to 1,630 |
| Beside those, 100 that ask for every row and read nothing | | **3,560 (690-3,820)** | 570 to 1,440 |

The two misses were not traced. The first are nearly all first requests, of 2,000 connections that open at once. The second probably wait for a core, and are refused for memory only once their size is known.
