# Wide reads in a surge

## The problem

[At a million sensors](surge-at-full-size.md) a national overview took 705 ms, where the floor was 85, and one in six failed. Such reads were a fifth of a flooded process's CPU, and each woke every storage node.

## What was wrong, and what changed

| Found | How | Changed |
|---|---|---|
| The center's reads went to a control process first, flooded ones too, which passed them to a gateway and the reply back | Reading the client, for why a refusal was tried six times. `Client.Do` knew no gateways | It asks the gateways. After one's refusal for overload it tries one more |
| `latest` never shared a round | Its window was not marked as sliding | It is, and any `top` up to 20 asks the shards for 20 |
| Like requests left a gateway every 50 ms however slow the shards were, so 14 of each were under way | From the lane's rule, with 705 ms | While two are under way, the next waits up to 200 ms |
| A replica whose queries are slow, but whose pulses are prompt, was waited for over 500 ms | From the rule for a second replica | A race, below |
| A shard was allowed a hundred times the cost of all shards' work, which for `latest` is 9 s | From the rule. The load gives up after 10 s | A hundred times its own share, and 2 s |
| Each poll for alarms took the node's lock, to see what its records may lack | A profile: a tenth of the cost of questions | One look serves half a second |
| Each process sent each gateway 20 pulses a second, which is more messages than its questions | Counted from the rule | Four, unless its shard straggles |
| A shard's gathering of wide queries ended above 60 a second, to spare clients in a closed loop | The table below | Not for queries about all of four shards or more |

The changes were not timed apart, but for the last.

## Racing a straggler

[The fan-out](fan-out.md#choosing-a-replica) chose not to ask a twin after some usual time, since both wait for the same storage nodes. That holds for a narrow query. A wide one waits for its worst shard, and has the others to show what is usual.
So once half of the shards have replied, and as long again has passed, the twin is asked too. If it wins, it is asked first for 10 s. If not, that shard has no race for 2 s, so replicas that are slow alike get half a question a second more from each gateway.

I also thought of having each replica say in its pulse how long its queries queue. That knows only the causes that it counts, and a race needs to know none.
In virtual time, with one replica at 300 ms and the rest at 10, the first request takes under 100 ms, and the later ones under 20. It has not been timed on real processes.

## A shard's cost, by the number of wide reads

Four shards of 64 subregions and 6,400 sensors, two of them flooded, on nine cores of a busy machine. `levee load --only center` has five streams, so many lists a second, and four consoles for every five of those. These are the cores of all processes of a role, over 4 s of one run each.

| Lists a second | None | 25 | 100 | 400 |
|---|--:|--:|--:|--:|
| Storage, with gathering up to 60 a second | 0.61 | 0.75 | 1.74 | 2.15 |
| … and with no limit | 0.66 | 0.71 | 0.78 | 0.67 |
| Control, up to 60 a second | 0.64 | 0.95 | 2.25 | 3.59 |
| … and with no limit | 0.66 | 1.15 | 1.55 | 2.80 |

The disk was saturated by others during the runs with no limit, so their waits say nothing. With the whole load at 25 a second and a quiet disk, the short overview took 49 ms typically and 100 at p99, `latest` 51 and 102, and the alarm list 3 and 11. About 40 ms of the first two is the wait for the sweep.

**So probes no longer grow with the number of reads, but control's own work still does:** sixteen times the reads cost it four times as much. The price is that two clients who ask about the nation in a closed loop now get an answer every 80 ms.
A shard cannot share its counting among gateways, since each sets its own window and watermark, and all parts of an answer must have the same. Gateways could keep to a common grid of both. At the center's rate two like questions would then meet in about one sweep of five, so I left it. Nor does it share among thresholds: counting was 3.5% of a flooded process.

## Long replies

Two million rows through a gateway, 188 MB of JSON, took 0.26 to 0.49 s on that network, and 0.33 to 0.36 s compressed. That is after pieces came to hold several parts. It had no delay between processes, and 256 subregions for 80 minutes where the surge has 1,700 for ten.

An alarm of a flooded block is about 4 KB: a third its cells, a quarter what an acknowledgement must name, and its history, which grows. The short list now leaves the history out. The console needs the rest, so 20 alarms are still about 70 KB. The 250 KB came from a load that asks for up to 200.

## A hot shard

`bench/width -hot` on the same network, with one core for the shard's two replicas, one for the gateways and one for the far process. Answers a second, in three turns:

| Asked | | | | Over directly |
|---|--:|--:|--:|--:|
| Directly | 3,421 | 3,380 | 3,730 | |
| By the Go client | 3,097 | 2,799 | 3,355 | 0.83 to 0.91 |
| At a gateway | 3,397 | 3,487 | 3,764 | 0.99 to 1.03 |
| At a far control process | 3,748 | 3,856 | 4,506 | 1.10 to 1.21 |

[The earlier 0.46 to 0.62](neighbours.md#measurements) had the client and both proxies on two cores, and so measured those. The Go client misses its 0.9 in two turns. It shares a busy shard's queries between the replicas, which here shared the core.

## 125 small shards

`SHARDS=125 FAULTS=1 CONSOLES=4 bench/width/national.sh`, with the network on seven cores, and the gateways and the load on two. **Its times show only that the cores were full.** The control processes took 5.8 cores before any load began.
A shard of 4 subregions links to 18 others, since a digest may be carried 30 subregions, and most of that CPU is their heartbeats. Shards of 200 link to two. The same rule is why 8 such shards have 140 connections and 125 have 232 to 237: 8 are shorter than that reach.

| | Overview, typical ms | Alarm list | National reads that failed | The stream |
|---|--:|--:|--:|---|
| All up | 1,100 to 2,000 | 220 to 380 | None | No lapse, but most labels had slow shards as `unavailable` |
| 5% of processes slow | 1,000 | 130 to 150 | None | The same |
| One site dead, and so half the CPU needed | 117 | 18 | None | Whole |
| That site restarting | 2,450 | 810 | None | No lapse |

The middle shard had 165 to 170 MB, against 159 at 8 shards in the earlier run. With all 20 consoles, and all nine cores shared, reads took up to 7 s and some were refused. This needs about 16 cores.

## Growth still restarts every shard

A control process takes the plan's size from 78 places in 49 files, and reopens to get a new one. Its replicas take turns, so no shard is out. For a far shard to stay up, its node would have to vote on revisions, and vouch for "all subregions", under a plan that it does not run. I did not try that.

## Asking twice when shards are slow

[In the second run at full size](surge-again.md) a national read took 660 ms typically and 5 s at p99, and followed one flooded shard whose lock was held over 80% of the time. I took that for counting, and meant to share the counts among gateways. That process's profile and every process's counters say otherwise.

| In 15 s while the links were out | |
|---|--:|
| Its lock was held | 12.9 s |
| … for entering batches | 8.1 s |
| … of which it waited for readers of the ledger | 4.3 s |
| Its CPU | 26.5 s |
| … collecting garbage, with the leak | 6.5 s |
| … for other servers' questions | 5.4 s |
| … counting, for overviews and `latest` together | 1.3 s |

Counting was a twentieth of its work, and thresholds within a band already share their rows. To share the rest needs one window and one watermark at all gateways, so I left it again.
Nor did answers wait for a slowed replica. The two that were slowed got no question at all while they were looked at.

But two things doubled the work just when the shards were slowest:

| Found | How | Changed |
|---|---|---|
| A question that is 425 ms old goes to the twin too. When both are overloaded that is every question | As the links returned, each replica of four flooded shards had about as many questions as the two of a dry one had together | A wide request does not ask a twin that has just failed to win a race, until 0.8 s before its patience ends. A stream's round still does |
| A reply from a replica that is behind, with no second opinion, marks the answer as degraded. The Go client then asks each other gateway, and each asks every shard | The gateways served 991 overviews and `latest` in those 15 s, against 521 at other times, and refused none. The marks are my inference, since they are not counted | The mark needs a reason to think that another gateway would do better. A twin whose pulses are prompt gives none, and nor does one that every process beside its shard has lost too |

In virtual time, with two replicas that take 1 to 1.5 s, 1,800 requests were 3,581 questions, and are now 2,046. If one of them then sticks, every request still gets the other's reply.

**The median stays.** In the flood alone a shard's typical reply took about 100 ms, and the nation's 360. It waits for the slowest storage machine of all, and to stop waiting would weaken its label.
