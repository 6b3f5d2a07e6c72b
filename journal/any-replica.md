# Any replica is a good one

## The problem

One failed control process should cost a query at most 250 ms, and no `unavailable`. `bench/failover/run.sh` strikes each of two replicas for 4 s, under 300 queries a second by the Go client and as many
through nginx. It checks every answer. The table has the slowest wait in ms in each of three runs, with the `unavailable` answers of all three in brackets.

| | `99ce283`, Go client | Now | `99ce283`, nginx | Now |
|---|---|---|---|---|
| No fault | 97, 61, 190 | 48, 44, 32 | 69, 81, 165 | 48, 48, 27 |
| Killed | 150, 162, 174 | 79, 82, 39 | 270, 260, 377 | 164, 143, 102 |
| Paused | 489, 485, 659 | 194, 189, 195 | 346, 245, 381 | 301, 232, 259 |
| Cut | 469, 426, 541 (211) | 199, 206, 191 (0) | 264, 217, 309 (4,425) | 223, 222, 208 (0) |
| Cut from storage alone | no such fault | 557, 297, 227 (0) | | 778, 289, 281 (0) |

The machine's 32 cores had a load average of 50 to 240, and the two columns were not measured in the same minutes. So the differences in the first two rows are the machine's.
Three more runs of nearly the same code, at the worst of that load, had waits of up to 410 ms by the client and 631 ms through nginx, and also no `unavailable`.
The 557 and 778 came from a stall before the fault. nginx's 301 misses the target by 3 ms.

## A replica without storage links

The relayed link already gave this. A leader stops claiming a node that is 200 ms late, its peer takes the node, and the old leader follows. Nothing had shown it on real processes, since a control
process could only be cut from everything. `--from backhaul` now spares its links to its peers. The wait is those 200 ms and up to two announcements, 50 ms apart, so it is at the edge of the target.
Announcing a change at once would save 50 ms on average. It was not tried: a captured node could then set the pace of the announcements.

## The client

| Option | |
|---|---|
| Cut the patience from 450 to 200 ms | A crowded process queues for up to 250 ms, so this would double the load just when it is too high. Not tried |
| Ping `/healthz` beside a slow query | A process that is cut off answers the ping, and it takes a second connection. Not tried |
| Move on after 180 ms if the server has answered no other query meanwhile | Chosen. It costs no request, and covers a pause and a cut alike |

The 180 ms count from the quickest answer that the client has had, or a distant client would ask everything twice. So a client's first query, and with it a single `levee query`, still waits 450 ms.
A client with one query at a time cannot tell a crowd from a pause, and asks a second replica once.

The replica must have taken over when the client arrives. It used to do so 175 to 225 ms after the leader's last word, since it looked only every 50 ms. It now does at 125 ms exactly.
A leader that is merely held up for that long causes a second leader, which costs bytes and nothing else. No rule about freshness changed.

## Knowing that it is cut off

`Levee-Degraded` needed most nodes to be down. But nodes are given up one by one, as queries ask for them, so the first `unavailable` answers were unmarked, and the Go client took them.

- The first rule was "nothing has been heard since the probe of the node that is given up". It passed its test, and let 26 answers through on real processes. A cut falls between the
  replies to one burst of probes, so the first node to be given up is one whose neighbours did answer.
- The rule now is that no node and no replica has been heard for 125 ms, and another node has been asked in that time too.
- The state lasts until the process has caught up again. Otherwise a proxy would pass on `unavailable` just after the repair.
- Replicas that reach each other keep the status 200 when all storage is out. That answer is the network's, and programs expect it.
- `require=complete` keeps its 409. The released Go client tells only by that status that the requirement failed, and would return a 503's answer with no error.

## Proxies

nginx 1.22 has no second request alongside the first, so a paused replica needs a short read time-out, and slow queries then need a second, patient location.
The first recipe let nginx mark a replica as failed at a time-out. With `99ce283`, waits under a pause then reached 4.5 s, most likely because one slow query had marked the healthy replica too, which sent half of all queries
to wait patiently at the paused one. With `max_fails=0` every other query pays 200 ms during the pause, and none pays more.

HAProxy's recipe has one time-out for all tries, so it waits a pause out. It checks `/healthz`: with `/readyz`, an outage of most of the storage would take every replica out, and hide the subregions that are left.

Five of the first nine runs reported a forgotten alarm, with both releases. The load through the proxy had taken its status from one replica and its alarms from the other. The script
now checks alarms only by the direct load, which watches each process. It did show that a replica that is cut off serves old alarms, so those are now marked `Levee-Degraded`.

## Sixteen replicas

These are thousandths of a core for each control process, over 15 s of `storm` with 20 subregions, in one run on the same loaded machine. The queries are 50 a second for each replica.

| Replicas | No queries: median; most | With queries: median; most | All together |
|---|---|---|---|
| 2 | 35; 48 (the two) | 109; 157 (the two) | 266 |
| 8 | 44; 67 | 109; 323 | 1,285 |
| 16 | 70; 108 | 133; 651 | 2,959 |

The announcements do grow with the square, but a peer costs a process only about 2.5 thousandths of a core, so they were left alone. The leaders are the limit: they spend about 1 ms on each query at
a follower, since each node's probe and reply is a message of its own. At higher rates queries share probes, and that was not measured. The next step is one message for all the nodes of a burst.
