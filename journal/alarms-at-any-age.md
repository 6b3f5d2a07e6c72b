# Alarms are kept up to date, and come in pages

## The problem

Alarms never expire, and the console asked for all of them each second. Each request fetched every event of every shard, replayed them, and held each episode against all that its neighbourhood had ever had.
With 50,000 closed alarms in five shards, four consoles waited 12.9 s each and used 4.8 cores.

A reading of the code found the same walk in more places. The operator log was sorted whole for each list, and under the node's lock for each acknowledgement. The webhook had its own copy of every shard's history, fetched whole after
each event, and went through every story that it had ever told twice a second. Each scrape of the metrics grouped all episodes. Each new event replayed its whole subregion under the lock, and each heartbeat searched that for what was open.

## The options

| Option | Outcome |
|---|---|
| Cache the list until the next event | Not built. A storm has events every second, and that is when lists matter |
| Freeze closed alarms after some age, and archive them on disk | Not built. It is the only way to a start that costs nothing, but no age is safe: a late danger, a withdrawn clear or a replica that returns can change an alarm of any date, and replicas would have to agree on what is frozen |
| Keep every event, and redo only what news can bear on | Chosen. The result still depends only on the set of events, so a full replay can check it |

## The design

- **A log** takes its episodes back to just before the earliest new event, and replays from there. A withdrawal or a redating goes back to the beginning. Episodes that have not changed are shared with their readers.
- **The index** groups again only the incidents that are related to a changed episode. It also takes those of a machine's trouble that began within 5 s of it, since such an episode joins only the one before it, and can part or join two others.
- **Grouping** sweeps through time, so even a first build is near linear.
- **A mirror** asks another shard for the entries past a cursor. One call serves lists, the operator log and the webhook, where there were four. A restart of either end sends the history once more, in parts of 128 KB, and lists are marked meanwhile if that takes over a second.
- **The webhook** lets go of a story once it is over and told. After a start it checks 200 old ones a round, after the open ones.
- **A page** has every open alarm, and then the unacknowledged closed ones, dangers first. In that order an acknowledgement only moves an alarm to a later page, so a reader may meet it twice but does not miss it. Pages by date alone would have buried a flood that nobody saw. With no `limit` the list is whole, as programs expect, and is sent as it is made.
- **A list asks its replica the time**, to show that it has not just woken. It used to wait for the next sign of life, for 50 ms on average. Only one such question is on its way at a time.

A random test has two replicas record events of every kind with wrong clocks, delivers them in any order, and holds each step against a full replay.

## Figures

Twenty consoles (`bench/lists`), with all the network's processes on the same two cores. Each range is over the four lists and both replicas, in ms, from one run:

| Network | Median | p99 |
|---|--:|--:|
| 40 subregions in 1 shard, 100,000 alarms, but for the notes (see below) | 2.5 to 4.0 | 22 to 46 |
| 40 subregions in 4 shards, 50,000 alarms | 5.3 to 7.3 | 14 to 19 |
| 200 subregions in 1 shard, 100,000 alarms, first replica only | 14 to 20 | 240 to 380 |

The last network left the two cores under 15% idle, on a busy machine and just after several restarts. Its run ended at the second replica, with a list that was marked as degraded. It has yet to be measured with cores to spare, which `bench/lists/run.sh` does.
The whole list of 100,000 takes 2 s on the first network.

Three builds were started in turn on the last one, to give each change's own gain. It was too starved for that:

| Build | One client's page of alarms at the follower, ms |
|---|---|
| Pages, with a full replay | It was not ready after six minutes |
| Kept up to date | 451, 516, 42 |
| With the question of the time too | 130, 715, 7.7 |

## The tail

With 100,000 alarms a collection of garbage takes 100 to 190 ms on all of four cores. Twenty consoles made 11 MB a second, so one came every 5 s, which is 3% of the time and so the p99.
Three fifths of that garbage were pages of the operator log. A list is now encoded item by item into a pooled buffer. The other cause was [expiry](catalog-at-any-age.md#expiry).

The worst p99 of the four lists and both replicas, with 200 subregions:

| Build | ms |
|---|---|
| Before, on 8 cores | 25, 31, and 428 on a starved host |
| With less garbage, in turn with those | 757, and 30 and 60 on a starved host |
| With short expiry too, one run on 4 cores, with stores in memory | 19.7 |

So the first change alone showed no gain, and the target of 20 ms is met with no room. That network still collects for about 90 ms every 8 s.

## Wrong guesses

- One tree for the operator log seemed enough. The console's request for notes then passed 100,000 acknowledgements to find none, which took 19 ms against 3 for the other lists. Each part of the log now has a tree.
- The webhook first dropped an incident as soon as the index had replaced it. Another request can do that between two of its looks, and it would then have taken an open alarm for withdrawn. It now drops one only together with reading what replaced it.

## What still grows

A start still reads the whole office log: about 3 s and 320 MB of heap for 100,000 acknowledged alarms in one shard, on two cores. Every process holds every shard's alarms.
Of an alarm's 3.3 KB, its three events were 1.3, its episode and the index's copy 0.8, and its acknowledgement 0.6. About a tenth has been trimmed since, by the sizes of the types.
The rest needs events on the disk. The log, the index, mirrors, withdrawals and the webhook all point at them, so that was not built.
A new event passes once over its subregion's episodes: 0.17 ms from record to page with 500 of them (`go test ./internal/node/alarm -bench News`). A list for some subregions with no window passes over all closed alarms, to count them.
