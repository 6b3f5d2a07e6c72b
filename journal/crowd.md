# Staff in a crowd

## The problem

For a minute of the surge, viewers add ten times the staff's queries and streams. At a million sensors the staff's p99 was then 1.4 s, where the target is 250 ms. I had blamed handshakes and the cost of refusals.

[Five shards on separate machines](surge-again.md) showed otherwise. A probe from an idle machine asked a flooded replica for the example answer ten times a second, with a token on duty:

| Typical; p99, in ms | Before | In the crowd |
|---|--:|--:|
| An echo of the machine | 3; 11 | 3; 11 to 24 |
| A health check | 3; 12 | 4; 30 to 51 |
| The query | 10; 55 | 53 to 60; 241 to 290 |

So the wait was inside the process, and not in the network or the load's machine. Handshakes were 6% of its CPU, and refusals less. Two things stood out:

- **It was full, but not late.** The shedder acts once messages wait 30 ms, which guards the readings. Below that, every core was busy, and 2.6 goroutines waited for the lock on average, against 0.2 before. A query on duty is first in every queue of ours, but needs the lock and Go's scheduler several times.
- **Each replica answered 400 to 450 rounds a second for other servers,** against 22 before. The client keeps a stream at its own shard when that refuses it. But one whose first answer was slow moved on, to the next shard or a gateway, and that fetched every round from the same replicas, packed.

## The changes

1. **A stream about one shard stays there** while any of its replicas has served that client within a second. Another shard can only help a client that cannot reach them.
2. **The crowd gives way when those on duty wait.** The signal is the time from a query's last reply until it runs. A slow storage node or link does not count in it, and it is 0.0 ms when the process has room.
   If most are over 2 ms in three samples of five, the crowd's queries are halved, and its new streams refused. Standing streams keep their rounds.
   Only a crowd is held back: it must ask four times as much as those on duty, and keeps 160 queries a second and 80 streams. So an operator's own load cannot shut viewers out.

## What each gains

A 95% flood over 100 subregions, over ten minutes old, with a small second shard. The four control processes shared three cores. The staff asked 50 queries a second and held 100 streams, and the crowd came for 30 s.
To fit on the machine, the loads took gzip and did not unpack it, so these answers were not checked. Each row is two runs, with seeds 2 and 3. The machine's other cores were busy.

| | Staff: typical, ms | Their p99, ms | Viewers: typical, s | Their failures, of 15,000 | Streams at the other shard's first replica |
|---|--:|--:|--:|--:|--:|
| Before | 119; 78 | 557; 799 | 5.6; 1.6 | 3,073; 769 | 70; 155 |
| Streams stay | 69; 22 | 508; 346 | 3.1; 0.3 | 1,889; 388 | 0; 0 |
| The crowd gives way | 32; 78 | 204; 381 | 1.1; 4.1 | 2,193; 3,913 | 153; 77 |
| **Both** | **15; 16** | **189; 154** | **0.2; 0.2** | **356; 95** | 0; 0 |

I expected viewers to pay for it. They gained too, since the process no longer spends its time on work that is given up. These runs did not yet have the test of four times as much, which this crowd passes.

## What lost

- **Keeping a stream at home only after a refusal or a lack of labels.** The other shard still held 97 to 184 streams: they had left while waiting for their first answer.
- **A query's whole wait as the signal,** on paper. One slow storage machine would then hold viewers back for nothing.
- **Holding the rounds of standing streams back,** also on paper. A stream without labels reconnects, and its first answer costs as much as hundreds of rounds.

## Gathering the crowd's probes

[At a million sensors](surge-again.md) the staff's p99 in the crowd was still 1 s. Control had cores to spare, but the crowd's probes made the storage machines' queues four times as long.

Wide queries already wait for a sweep every 80 ms, so that one probe of each node serves them all. Now a crowd's do too, and the staff's narrow queries pass them. That refuses nobody.
It begins once most of the staff's queries wait 10 ms longer for storage than two round trips, in three samples of five. So this is the signal that lost above, but to gather costs a viewer 40 ms, where to hold back cost it the query.
It is tried again after 30 s. Otherwise thirteen viewers who ask in a closed loop would stay a crowd for ever, at 80 ms a query.

`calm` with 60 subregions had its storage on one core, its control on a second and the load on a third. The staff asked 100 queries a second, and the viewers 1,000 for 30 s. Each row is two runs, in turn.
**Others used the same cores,** so the waits are rough, and the cores of storage say most.

| | Storage, cores | Control, cores | Staff: typical, ms | Their p99, ms | Viewers' failures, of 30,000 |
|---|--:|--:|--:|--:|--:|
| Before | 0.26; 0.21 | 0.41; 0.49 | 121; 762 | 5,400; 4,800 | 4,660; 1,349 |
| Gathered | 0.16; 0.14 | 0.38; 0.32 | 152; 12 | 1,100; 111 | 2,248; 0 |

In a third run a storage node and a replica were killed during the crowd, and two more processes paused. No promise broke in 54,000 answers, no staff query failed, and their p99 was 174 ms.
