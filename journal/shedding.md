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
- After those the network did not recover, even with no queries. That was not tried again. Sensors resend, and the storage processes' share rose from 0.27 to 0.42 of the core. A higher priority for the control processes did not end it within a minute.
