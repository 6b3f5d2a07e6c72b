# The servers' timings, rations and rare cases

[The manual](../docs/storage.md) explains storage and replication. These are the constants and the rare cases, with the reason for each, as of `fea7ed1`.

## Branches and copies

A captured primary can sign two batches with one number, and a receipt may rest on either. So every holder keeps every *branch*, and a
position in a log is the *tip* of each. A backup that meets a batch of an unknown branch steps back until it finds where the two part.
The control center reads all three holders and offers each what it lacks, so a batch that any one process has seen ends up on all three nodes.
A backup gives its share only for a batch that is higher than every other branch, since a horizon could delete any other before it is read.
Both replicas therefore come to hold the same fork, also after a wipe. A replica reads the office log before it accuses, so a fork that was cleared stays cleared.

`copies` in status counts the holders that answer, and that have every tip, by hash, that the control center has had for 3 s.

A backup that claims more than its primary has shown may hold readings that the primary hides. The subregion is `unavailable` until those
are read, even if the backup has become slow or gone down. The claim is dropped once the backup answers without them, or after 12 s of
silence, which a backup is allowed once an hour.

A subregion that is still catching up after a minute, for any reason, raises a node-down alarm.

### When that alarm closes

One that was raised for several spells, of a minute in all, stays open for two minutes after the last. Campaign seed 66052028 ended with one open, which said that the audit of storage 0 was behind.
The first guess, that a refill had starved the audit, was wrong: the audit took 0.2 s, and was only the last reason that the alarm had been given.
A wiped control process had counted 52 s of its own catching up. Then the node was wiped, and took 141 s to fetch 3.5 MB over a full 256 kbit/s. The two passed for a pattern, and the alarm closed 22 s after the campaign's limit.

| Option | Outcome |
|---|---|
| Leave a process's first spell out of the sum | Not built. The alarm would have opened 51 s later, against P110 |
| End the long wait whenever one spell has lasted a minute | Not built. A node that stalls in short and long spells would close its alarm again and again |
| End it only if the one earlier spell began with the process | Chosen. The alarm opens as before, and closes as it would have without the start. `TestCatchingUpAfterAStartMakesNoPatternOfOneLongSpell` |

Two spells of the node's own, with a refill that ends in a campaign's last two minutes, would still break the campaign's rule.

## No limit on a log

A log may have any number of chains, branches and rows, because no message has to describe all of it.

| Message | Holds at most | The rest |
|---|---|---|
| Status, offer | The 16 chains that moved last, and a digest of all tips | If the digest does not add up, the tips are listed, 1,024 at a time |
| Fetched batches | About 96 KiB | The next fetch |
| Inquiry | 256 chains, of those with reports in its window | Further inquiries |
| Statement | 65,536 rows | The window is halved, and then the range of values |
| Horizon | 256 chains | Further horizons. Each repeats some older floors, for a holder that missed one |

## Rations

Storage cannot tell a forged report from a true one, so what each node can make the others do is limited. What is beyond a ration is dropped,
and fetched or sent again later.

| What | Ration | May be saved up for |
|---|---|---|
| Bytes of a primary's log, at the control center and so at its backups | 512 bytes a period for every sensor that can come there, and 10 KiB/s at least. A batch counts 512 bytes more, and a new chain or branch 64 KiB | 1 min, or up to 30 min while the control center has yet to read the log to its end |
| Reports adopted from one neighbour | A sixth of the node's own ration. The rest wait on the disk | 4 s |
| Batches that a primary sends again, and that are passed on | As its log | 1 min |
| Proofs against a primary that stands accused | As its log | 30 min |
| Shares and receipts for each neighbour | As its log | 4 s |
| Bytes fetched by one storage node | 4 MiB/s | 4 s |
| Syncs waiting | 64 for each log, and 64 for the node's own reports | |

An honest primary keeps within its ration. A control process charges it for every new batch that comes from the primary or from a peer, but refuses only the primary.
So what one process has let in, all can read at once. The debt is at most a minute's worth, so a reimaged cheat is heard again within a minute.
What the control center offers is not rationed, nor what it reads from backups, so an empty disk refills at full speed.

At the defaults a cheat can add 10 KiB/s to each copy of its log: 0.9 GB a day, which expires like any other batch. By sending different batches of the largest size to
more than two processes at once, it can add about 5 KiB/s for each further one.

## Damaged stores

A node serves a store only if it holds all of its writes up to some point. An older point is harmless, since the node catches up as it
does after a power cut. A hole is not: a storage node would sign for rows that it lacks, and a control process would accuse or miscount.
Pebble alone opens some stores with a hole, so there are further checks.

| Check | When | Finds |
|---|---|---|
| Pebble's checksums and table sizes | At the start, and on each read | A missing or cut table, a wrong byte |
| Write numbers: each write stores its own number and deletes the one before, so a hole leaves two | At the start, read-only, at a cost that does not grow with history | A torn or shortened manifest, a lost marker, a lost log |
| The scrub reads every table's checksums, for 0.5% of the time | 10 s after the start, then an hour after each pass | Rot in history that nobody reads |
| The ledger lists the periods that have a page | At the start for recent pages, otherwise on reading | A missing page |
| The signed batches must bear out the index, for up to 2,048 batches of each chain around the row | Before a primary is accused of inventing a row | An index that has lost an entry |

A store that fails a check is renamed `data.damaged-N`, with no file changed or deleted. The node starts empty and copies its data back from
the other holders, and a `disk` alarm stays open until a person removes that folder. Damage found while running stops the process, and
`levee up` starts it again for the rebuild, at most once in ten minutes.

A full or read-only disk, a lack of permission or too many open files is never taken for damage: the process stops and says which.
Damage in the last 32 KiB block of the newest write-ahead log, or the loss of that log's end, cannot be told from a power cut. The store then
opens at the older point, and the node fetches the rest.

## Each thing crosses once

One control process of its shard *leads* each node. Only the leader probes the node and audits it. The node sends each batch to its
leader, which passes it on to the other control processes and, by their leaders, to the two backups. The backups' shares of the
receipts come back the same way. So a further replica, or a neighbouring shard, costs a node only a keep-alive.

| | Rule |
|---|---|
| Who leads | Every 50 ms each process tells its peers which nodes are answering it. For each node it follows the first peer that says so. If none does, it probes the node itself, and so leads it |
| Taking over | A leader that is silent for 125 ms is followed no more. One whose node is half a `deadline` late gives that node up, and the others have the rest of the deadline to try for themselves |
| Standing by | While nobody leads a node, only the first two live processes of its shard contend for it. The others send it just a probe every 3 s, until one is answered in time, so many replicas cannot crowd a narrow link |
| Two leaders | They cost bytes and nothing else, so no agreement is needed. A node sends its batches to whoever has probed it in the last 3 s |
| A follower's query | The follower asks the leader. The leader answers from a probe that it sends afterwards, with all that the node has claimed. The follower then reads all of that before it answers |
| Many queries | One message asks about all the nodes that a follower's queries need, and one replies for all that have not moved. Under load each waits up to 2 ms for more. All followers share the leader's probes |
| A follower's fetches | They go to the leader. Only if the leader cannot supply a batch is the node asked, and only the node's own reply can refute its claim |
| Audits and challenges | The leader tells its peers the outcome. A follower asks for itself only if that is overdue |

## A session

A storage node keeps a session with each control process that reads a log that it holds.

1. It dials TCP, and both ends show their certificates in TLS 1.3. That takes three round trips and 2.4 KB.
2. Packets go over that connection until a datagram has crossed both ways. Where UDP is blocked they stay there, and each lost one then holds up the rest.
3. From then on they are UDP datagrams, sealed with keys from the handshake. The control process replies to wherever the newest came from.

| | |
|---|---|
| Largest IP packet | 1,280 bytes, on TCP too |
| Added to a packet, over IPv4 | 52 bytes from the node, and 48 to it |
| A change of address | Costs only the packets that were sent to the old one. The first control process to see it tells the node, which shows the others. A session without UDP must be dialled again |
| A session ends | At once if either process dies and its TCP connection still works; otherwise when it has been [silent](../docs/storage.md#the-backhaul). Also after 2^28 packets, for new keys |
| It is dialled again | After 20 ms, and then ever later, up to every 1 to 2 s |
| A node that floods a control process | Fills a buffer of its own, and is read in turn with the others |

Between control processes a message is at most 4 MiB. Their connection is dropped when 16 MiB wait on it, or when the other machine has acknowledged nothing for 5 s.

## Sealing

An *interval* is a quarter of `seal_after`, and at most 120 periods: an hour by default. An interval comes of age when a control clock and most of
the sensors [agree](../docs/storage.md#clocks) that it ended `seal_after` ago. Then, for each subregion:

1. A control process writes what its ledger knows of the interval into a segment, and signs it with the Authority's key. The ledger holds only
   what bore a genuine tag, so no storage node can put anything into a segment.
2. It offers the segment to all three holders. Each asks for the pieces that it lacks, and must then hash its synced copy together with a number that it cannot foresee.
3. It files an *entry*, with the segment's hash, in the subregion's office log. The other replicas and the neighbouring shard read that, and fetch the segment from a peer.
4. It reads the log's batches again, on every branch, and holds each against the segments as they decode from its disk. It stops at the first
   with an authentic reading, digest or witness that they lack. Batches that are evidence go into a further segment.
5. Ten seconds after the last entry, and only while every holder is up and has every segment relied on, it signs a horizon that deletes the checked batches.

So a segment crosses each holder's link once, however many replicas there are. So does a horizon. A holder's claims say how far each of its logs has
expired, and a holder or a control process that has missed a horizon is sent it within seconds.

A crash at any step leaves the originals, and the next start begins again.

Segments of one interval add up by union, as logs do. So replicas need not agree, or take turns: two that seal at once waste only space.
The second replica waits half an hour longer, and so mostly finds nothing to do.

A reading that arrives late, even by weeks, is logged and counted like any other. The next round seals it into a small further segment of its interval.

A report that is dated ahead keeps its batch, and those after it, until that date is old. One that was over two hours ahead when it arrived cannot be honest, and keeps nothing.
It still counts on the replicas that have read it. Until its interval is sealed, a proof that needs it carries it in a small segment of its own.

A segment expires when the whole of its interval has. Its entry goes with it.

## Queries

One query may cover the whole retention. A query about old readings costs storage nodes nothing but the shared probe. Each control process keeps a summary of each interval and kind:
its count, its 48 highest readings, the range of the rest, and its missing readings. A query whose range misses the rest reads only that. Any other,
and one with `sensors` or `km`, decodes the interval, which takes about half a millisecond.

## A control process checks its clock

| Against | How | Speaks |
|---|---|---|
| Storage nodes | Each reply to a probe has the node's time. A node that is down has no say. The clock is wrong if most nodes put it more than 2 s off, beyond the round trip | Within a second; within a round trip of a start or a step |
| Sensors | Each has one vote a period. Reports that arrive over 2 s before their date prove the clock slow. Reports that arrive within 6 s after it prove it right. Live reports that are nearly all over 15 s late prove it fast | Once a period, if most of the roster agrees |

A report is *live* if its storage node has just sent it, with no backlog before it. The sensors overrule the storage nodes, which may all take their time
from one wrong source, unless the dispute is small enough for the reports' delay to hide. A jump of over 2 s, or a pause as long, voids every earlier opinion, and
creeping 1 s away from the storage nodes voids the sensors'. If only half of the storage nodes or fewer confirm the clock, and it has jumped or another node disagrees, the sensors heard so far must confirm it too.

After a jump or pause of over 7 s, the storage nodes' word counts only once a report fits the new time, or no live report has come for 6 s. So a paused process
is back with the next batch, or after 6 s if the radio is silent. After a start their word counts at once, but is set aside while live reports come and none has fitted.

| State | The process |
|---|---|
| `in-step` | Serves everything |
| `slow`, `fast` | Stands aside. Queries, orders, calls from other shards and `/readyz` get 503 with the reason, so clients use its twin. Status, alarms and the operator log are still served, marked `Levee-Degraded`. It raises a `clock` alarm, goes on following and auditing, and expires nothing |
| `unchecked` | Has just started or jumped, or no report has fitted its clock since. Requests wait up to the deadline for a verdict, and then get 503. A process that has reached no storage since it started answers that its own shard is `unavailable`, and still refuses to retire or enrol |

`levee status`, `clock` in `/v1/status` and the metric `levee_clock_offset_seconds` show the state. Put the clock right, by a step or
by slewing. The process then returns by itself and ends the alarm; it needs no restart.

## The time that it acts on

Timers and audits do not use the wall clock. They use a time that never goes back, starts from what the disk shows to have passed,
and leaps only to a time that others vouch for. It can be late. It gets ahead if the wall clock gains by small steps, or if all the servers are fast together before a sensor is heard.
Timers then run at half speed until the wall clock has caught up, or until the process is restarted.

Alarms, orders and expiry use the *date*, which is that time unless it is ahead. The date is then the wall clock's if that is `in-step`, or else
the storage nodes', or the sensors' if only they find it fast. It is never earlier than most sensors' newest reports. So it is right as soon as the clocks are. The ledger takes every
authentic reading, and [each is judged for danger](../docs/alarms.md#late-alarms), whatever any clock says.

## Revoking a sensor

| | After `levee sensors revoke N` |
|---|---|
| Its later slots | Are excused, and counted in `retired`. Neither an enrolment nor being heard ends that |
| What was logged before | Stays. An earlier slot that had not been logged stays a gap |
| What it claims afterwards | Is ignored, whatever time it gives: readings, its digests in others' reports, and its word about relays |
| Other sensors' digests that it carries | Still count |

"Before" is a position in each log, taken after fresh replies from the storage nodes. A batch counts only if its hash leads to that position, so a rival with an earlier number does not.
The order is refused with 503 while a primary within the sensor's reach and one of its backups
cannot be read, or a backup has more than has been read, since they may hold readings that it would drop. A control process that hears of the revocation late adds its own
positions, so that every replica comes to show each row that any has shown. Until those reach it, a replica that knew sooner leaves such rows out, and counts the sensor in `retired`.
Proofs carry the positions. The sensor is still on the air, and can still drop what it relays, until someone fetches it.

## Rekeying

A rekey takes a process to its next *generation*. Every node then refuses certificates of an earlier one, also on open links. A storage node can be rekeyed 15 times.

**Old batches.** A thief can sign a batch with any number and date, so under the old key only what lies within *pinned* heads counts.

1. A backup that knows of the rekey takes old-key batches only from the control center.
2. Once it is seen to know, the control center reads it to the end, and pins all that it then holds. That backup is now accounted for.
3. From a backup that is accounted for, the control center takes old-key batches only on the way to a pinned head that it lacks.
   A backup that holds others, as it may after losing its disk, still counts as a copy.

So a backup that was cut off, and went on confirming the thief's batches, loses none of those readings: it is accounted for when it returns. A backup that is itself captured
can pass on the thief's batches until it is rekeyed too. They can hold only readings that sensors made, and nothing under a replaced key accuses anybody.
Nor can they keep the subregion `unavailable`: the new node's chain takes no other key, and a reading under the old one is a gap until it has been read.
A node that is given its new keys on its old disk vouches for what is on it, so give them to an empty one unless you trust it.
Proofs list every key that a node has had, and verify as before.

**Receipts.** The new node shares a new key with each sensor, which the sensor derives from its own. Nothing is sent: the first receipt under the new key shows
the sensor that there was a rekey, and it refuses the old key from then on. That outlasts a reboot.

**Who can derive what.** Storage nodes' signing keys follow from the root, so no control process can sign for one. In a network begun under `levee-format-1`
that holds for each node once it has been rekeyed. To rekey them all, keep their disks and go one at a time.

### What rekeying a control process cannot undo

`levee rekey control N` replaces its certificates and both built-in tokens. Other control processes refuse its old API certificate, and so does a Go client
that has the new `cluster.json`, also on open connections and streams;
`curl` and browsers cannot tell, so take its address from the thief. But the machine also had the Authority's secret, which every sensor's key comes from and which cannot be replaced.

| The thief can still | So |
|---|---|
| Make any sensor's reports and digests, and send them by radio | A forged reading passes as real. If the true one arrives too, the slot is `suspect` |
| Make receipts | Sensors can be made to stop resending, which leaves gaps |
| Sign proofs, and the webhook's events | Trust only proofs that you fetched yourself |
| Sign office records, leave to delete, and revisions other than the root's | These need a way in: a storage node that is captured too. Revoke any token that you do not know |
| Use what it did before the rekey | Read the operator log for that time |

The promises assume an honest control center. Only a new network, with new keys in every sensor, restores them against such a thief.

## What moves

- A process moves if its machine is off the list or may no longer run it. It goes to the emptiest machine that answers and has none of its neighbours, or for a control process no replica of its shard.
- Storage and control processes also move from the fullest machines to one that has less than its share, until that has it.
- With four storage machines or fewer, some others may have to move too, to keep any three neighbours on three machines. The fewest do. Only then can two neighbours share a machine, from one move to a later one.

## One move

Up to 16 processes move at once, but no two that share a log or a shard.

1. The command waits until the neighbours have all their copies, or the other replicas are ready.
2. It copies the store to the new machine, which checks and syncs it. The process goes on meanwhile.
3. It signs the move. The new machine starts the process with a new certificate, and the old machine stops it.
4. The process fetches what was written since the copy. Its subregion is `unavailable` until it has.
5. Once every process has all its copies again, the old machines delete their stores and keys.

So the data is never on fewer disks than before. If the old machine does not answer, the process starts empty and copies its data from its neighbours and the control center.
That is refused if the node is in fact up, or a neighbour's machine is silent too, since the store may then have the only copy of a reading. `--force` goes on regardless.

A radio or sensors process has no store. Moving one is a restart, so slots that fall due in that moment are silent, and sensors forget the faults that `levee fault` gave them.

## Subregions and spares

Added subregions lie at the end of the levee. Each gets a storage node, the spares that the others have, and `--sensors` sensors, by default the scenario's `layout.sensors`. A full shard is followed by a new one.
Added sensors and spares take the next ids, which `levee settings` lists.

They begin with the first period after 30 s, plus 10 s for each replica and 0.2 s for each added subregion.

| | |
|---|---|
| A window that ends before then | Is `unavailable` in an added subregion. Status shows its node as `unknown` until then |
| A window that only begins before then | Is judged from then on, and its part has `started` |
| A query that names no subregions | Covers those that had begun by its window's end. Such a stream ends when more begin, and its client asks again |
| Added sensors | Can walk into the old last subregion, and their silence counts there. Old sensors stay within the levee that they were put on |
| Backups | Old nodes keep theirs. Three or more added subregions back each other up, like a levee of their own |
| One or two added subregions | Have the last old nodes as backups, which restart once. A report that reaches only such a backup is in answers at once, but reaches its primary only when its sensor sends it again |
| Danger rules | Those that name no subregions apply to the added ones. Check `levee rules` for those that do |

Old sensors learn of each step by radio, from a notice of about 80 bytes that the Authority has signed. Added sensors bring it, each sensor broadcasts it at most once unasked,
and one that has missed it asks the first neighbour that shows it an unknown sensor.

## What restarts

| Process | When |
|---|---|
| Control | At every change, one replica of a shard at a time. A shard with one replica is out for as long as that takes |
| Storage | Only if it becomes an added subregion's backup, or has been rekeyed and the roster grows |
| Radio | When it gains stations. Sensors send again what it lost, and its meters begin anew |
| Sensors | Never, unless an earlier release made the network. They then restart once, to take the key that checks notices |

A process that was down, or has an old disk, learns the change from its peers before it reads or answers anything.

Added sensors get their keys only once every control process runs under the new plan. If one fails after the revision is signed, they stay off until it is back or [off the list](../docs/runbooks.md#change-the-machines),
and the command has been given again. Slots that fall due meanwhile are silent.

## Overload

A client is an address, a token and a `User-Agent`, so give each program its own; the Go client does. Each path counts apart, so a
client's queries cannot keep it from acknowledging an alarm.

The operator's token, and any that is on duty, goes first, in other shards too. It is never refused on account of other tokens.

| Shared by all clients of a process | Rule |
|---|---|
| Three quarters of the cores, to the nearest | A query's cost is estimated from its window and subregions. The one that would finish first under equal shares goes next, so cheap queries pass dear ones. A long query yields every 2 ms. Once a query has waited 250 ms, only clients that ask for under half the average get in. Clients on duty have cores of their own and wait up to 2 s; while they have a query in progress, the rest get half as many |
| 4,096 requests in progress, and as many on duty | No client takes more than it leaves free: half if it is alone |
| 160 MB of answers, an eighth of it kept for those on duty | Likewise. An answer of up to 2 MB may be kept as its text. In a larger one a reading takes 40 B until it is sent, and the text is made 128 KB at a time. When memory is short, the downloads that have waited longest for their readers, if over 250 ms, are cut off, and their clients give way to others for a minute |

A refusal has the `type` `urn:levee:overload`. It is 429 if the client's own requests are the cause, and otherwise 503. It is sent at once.
Past 5,000 refusals a second for each core, or fewer in a process that lags, the connection is then left unread until there is time for another.
A client that takes no byte of its response for 10 s is disconnected; on Linux a slow one may take as long as it needs. Shares guard against mistakes: a holder of a token can take
several by varying its `User-Agent`.

Load changes no label. A shard that is overloaded refuses the whole query. A process that is over 10 ms late in reading its sockets gives
storage nodes 30 times the excess to reply, up to 4 s more, so it also takes that much longer to call a paused one down.

A control process collects garbage early enough to stay within about 540 MB, unless `GOMEMLIMIT` is set. Many thousands of open connections can take it past that.

## Shards and replicas

A process answers for its own shard, and sends the other subregions to one replica of each shard concerned, with its own window and
watermark. It asks the next replica at once if one fails, and as well if one sends nothing for 425 ms, or answers nobody for 170 ms. If none answers within 1.2 s
(more for a long window), nor says that it is ready, that shard's parts are `unavailable` and the rest is answered in full. If they still hang 1.2 s later,
requests stop waiting for them until one wakes. A list then names what it may lack in
`unreachable`, and `/v1/status` gives those nodes the state `unknown`. Alarms and actions also name there any subregion of which
the process has heard from no holder and no replica since it started, since its disk may be old or empty.

A replica that has lost its storage links answers through another. One that reaches no replica and no storage node gives its `unavailable` answers
the status 503, until it has caught up again, so that [a proxy](../docs/operations.md#behind-nginx-or-haproxy) asks the next. The body and `Levee-Label` are those of the answer.
With `require=complete` the status is still 409. The Go client, the command line and the console show that answer if no other process has a better one.
Its lists of alarms and actions keep the status 200, and are marked `Levee-Degraded`.

A process that is cut off in that way, or cannot vouch for most of its own subregions still answers, since their storage nodes may really be down. It marks its
`unavailable` answers with the header `Levee-Degraded: true`. Other processes and the Go client then ask the next replica, and use
the marked answer only if no better comes. A process whose [clock](../docs/storage.md#clocks) is out of step refuses queries with 503.
Across a [backhaul](../docs/storage.md#the-backhaul), answers state the longest round trip in `Levee-Round-Trip`, in milliseconds, and clients should wait so much longer.
