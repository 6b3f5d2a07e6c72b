# Shards know their neighbours, and gateways see the whole

## The problem

Every control process was a front end for the whole network. It asked every other how it was, kept a copy of every shard's alarms and actions, and had three pools of connections for each.
Hubs, bulletins and tallies made that cheaper, but a hub that was late sent everybody to call everybody. With 125 small shards and some faults, control filled 24 cores.

[The interface](gateway-interface.md) says what passes between a gateway and a shard. This entry is about the rest: the gateway as a process, and what a shard has stopped doing.

## A gateway is the same server, with no shard

| Option | Why not, or why |
|---|---|
| A package of its own, with its own routes | Tokens, admission, compression, streams and every encoder's handler would be there twice, since a network of three shards has no gateway |
| `httpapi` split into a front and a shard's half | The aim. Eight people were changing that package at once, so it was left |
| `httpapi.Server` with no node | Chosen. A gateway served real requests within the hour. The price is some twenty tests of `isGateway`, and a nil node that a shared handler must not touch. `TestAGatewayAnswersEveryRouteAsAControlProcessDoes` calls every route for that |

A gateway gathers only the reads that screens repeat. Proofs, exports, reports and kept answers are rare and signed, so it passes them to a control process, which links to the shards that it needs, and drops those links two minutes later.

The sketch had a gateway pass a narrow read on to its shard too. Then it needs a second way to choose a replica, to hedge, and to give `unavailable` parts in time when both hang. The fan-out has all that, and copies rows without decoding them, so every read goes that way.

Only one hop is ever passed: a request that has been passed on is served where it arrives. The body of a change goes to one server at most, since a client may have given it no `request_id`. A server that is slow is asked for a sign of life, and not raced.

## What a shard stopped doing

| Was | Is | Given up |
|---|---|---|
| It asked every process how it was | It asks its own shard and the two beside it | A status of a few subregions lists only the processes nearby |
| It raised the alarm for any dead shard that nobody before it could | It looks one shard further each half second, while that one is out too | The far end of a long dead run alarms later: a minute for 120 shards |
| It mirrored every shard's records, on disk too | A list asks each shard that it names for a page, and joins the pages | A record that one cut-off replica has is shown only if that replica is the one that answers. A note that names no place is not in the log of a far stretch |
| | It remembers the open alarms of the two shards beside it, and a gateway those of all | A dead shard's alarms leave the lists when that process restarts. Its standby has them by then |
| It had clients for every process | It makes one when it first needs it | |

**The alarm for a dead run stayed with the shards.** The sketch moved it to the gateway. But a gateway has no log to raise it in, and with every gateway dead nobody would be paged. Runs of dead shards do not overlap, so the walk costs the network one call for each dead process.

**The push of a revision stayed with the process that makes it.** By way of a gateway it would be as many calls, and a lock-out would wait for a gateway. It is one process's work, once for each order of an operator.
Gateways do repair: one that sees another digest in a pulse exchanges revisions with that process.

**An action on an alarm is dated where it arrives, and done in one call at its shard.** I first passed the whole request to the shard. A test then showed that a flood could no longer be acknowledged while its own shard's clocks were wrong, which a neighbour's date had always allowed.

**Polls are cheaper than lists.** A list waits for a word from the twin, so that it has all that was confirmed. On real machines that, the look at every node under the lock, and decoding alarms took a fifth of each control process.
The short forms wait for no twin, share one look for half a second, and are sent only the open alarms that have changed since the asker last had them all.

## Wide streams

A gateway runs a stream as a control process always did for other shards: a round of the fan-out for each label, and a stream from each shard for the rows. The sketch's `Follow` was not needed.

What had to change was the client. It left a server as soon as a label was late or degraded, and in a nation some shard often causes that at every gateway alike. No row comes during a move, and a flood's first answer takes seconds.
In a starved run six streams broke 17 times in four minutes. A stream now waits for a label for as long as its first answer took, and bears a degraded one for ten times that.

## A gateway's tokens and clock

A gateway has its own copy of the revisions, and the sketch's check of the token in every question was not built: questions are shared between clients. The maker of a revision gives it to every gateway before it replies. One that it cannot reach sees the digest in its next pulse.
That leaves about a second in which such a gateway serves reads to a revoked token, which is less than a cut-off site has always had. Changes are judged by the shard.

A gateway that slept through a rekey has a pass that everybody refuses, and no storage link to hear the news by. So such a pass is still good for one request, which gives it the rekeys and moves.

Shards check a gateway's clock in each query. It also compares its clock with their pulses, only so that it can fail `/readyz` and send its clients elsewhere.

## Measurements

All are from one 32-core machine that seven others were using, with a load average of 85 to 780. Counts can be trusted, and times only where the table says so.

**One shard's cost.** `CONSOLES=4 SHARDS=N bench/width/national.sh` runs shards of 4 subregions with 20 sensors each, a third flooded, with standbys and four gateways. It asks for 4 national consoles, one stream of everything alarming, and 20 queries a second of the middle shard.
These are that shard's two replicas together, in two spells of one run.

| Shards | Processes | Cores | Memory, MB | TCP, KB/s | Connections |
|--:|--:|--:|--:|--:|--:|
| 8 | 60 | 0.066 to 0.067 | 159 | 161 to 163 | 140 |
| 25 | 180 | 0.078 to 0.087 | 164 to 166 | 168 to 177 | 218 to 222 |
| 125 | 880 | 0.057 to 0.066 | 170 to 171 | 179 to 182 | 228 to 229 |

The run of 125 was short of CPU, which lets questions share rounds, so its cores are no proof. Connections rise from 8 to 25 shards because a process links to all within about 35 subregions, for carried digests, and 8 such shards are shorter than that. With shards of 200 those are the two neighbours.
`TestAShardsCallsAndConnectionsDoNotGrowWithTheNetwork` has all loops on, and counts 7.2 calls a second, 24 callers, 4 links and 6 clients at 8 shards and at 64.

**125 shards with faults.** With `FAULTS=1`, 5% of the control processes and storage nodes became slow, and then a site was killed and restarted. It had about six cores' worth of twelve shared ones, and needs that much at rest.
No national read failed in three minutes, and `levee status` ended with everything up. The district had 80 of about 3,600 queries refused, all while 125 processes were starting. The stream went five times without a label for 2 s.
With the slow processes, the national lists took 0.2 s typically and the overview 0.45 s, which says only that the cores were full. With all 20 consoles they took 2.5 to 12 s, and overviews were refused. A quiet machine was not to be had.

**A hot shard.** `bench/width -hot`, with 5 shards of 16 subregions. The shard had one core. The client and all other processes shared two, so the last two rows are limited by those. Answers a second, in three turns:

| Asked | | | | Over directly |
|---|--:|--:|--:|--:|
| Directly | 1,321 | 3,196 | 3,267 | |
| By the Go client | 1,850 | 2,719 | 3,218 | 0.85 to 1.4 |
| At a gateway | 1,001 | 2,256 | 2,245 | 0.69 to 0.76 |
| At a far control process, which passes it to a gateway | 814 | 1,477 | 1,584 | 0.46 to 0.62 |

**Wide streams.** `levee bench surge` with 5 shards of 6 subregions and 3,000 sensors, on three cores, with a lighter load of 3 consoles. It has slow processes, lost links and a lost shard, and the simulator kept up.
Six streams through the gateways had no break, and no promise was broken in 4,317 labels. Readings surfaced by stream in 0.34 s typically, and 1.5 s at p99. The worst district and minute had 4.1 s, where the target is 2. The slowest reading was in a subregion under attack.

The changes were not timed apart.

## What still grows

- A revision makes two calls from its maker to every process, and a backup and a lapsed growth make one.
- A report, an export or a proof of the whole levee links one control process to every shard for two minutes. So does the search for a kept answer that no shard logs.
- Where shards have no replicas, every process is a partner of every other, and watches it.
- A process has an address and a state for each other: 12 KB more at 64 shards than at 8.
- A control process is asked how it is in two ways: by `/readyz` for alarms, and by pulses for the choice of a replica. One would do.
