# One crossing for each thing

## The problem

A storage node heard 28 MB of reports a day and moved 1,350 to 2,300. Counted by kind of message at `99ce283`, probes and replies were 1,400 MB,
since each replica probed each node for itself, up to fifty times a second. A batch left the node 7.8 times: to two backups, to two replicas, again with the next replies, and
again as its backups' copies. The audit sent back every row. Behind a carrier's NAT nothing worked, since nodes called each other.

The narrow link was the real harm. Ten minutes without a tower cost 62 minutes of `unavailable`. The path had 147 constants and four judges of congestion, and each campaign found a new seed.

## The argument for `complete`, written before the code

`complete` needs two things of the link. A dead node must not pass for a live one, and every stored version of a slot must be in the answering replica's ledger.

1. A stored reading is on a backup's disk, since a receipt needs that backup's share. The control center carries shares, but cannot make one.
2. A backup names a batch from the moment it writes it, which is before it gives a share.
3. So a reply that a backup makes after a query arrived names all that was stored before the query.
4. A probe sent after the query arrived can only be answered by such a reply. Through a leader the order is: the query arrives, the follower asks, the leader probes. Each step follows
   the last by a message, so no clock is involved.
5. The leader passes on the node's whole claim, and the follower reads it into its own ledger. It does not rely on what the leader has read.
6. Nothing above mentions how many leaders there are. So choosing one needs no agreement.
7. A backup's claim is dropped only if the backup itself fails to show it. A leader's "I do not have it" is not that.

Step 7 was in the plan, and the code still got it wrong. A leader that held a *rival* of the claimed batch served that, and the follower took the useless reply for the backup's own. It then answered `complete` without the batch.
A second reader found it by writing the story as a test. No campaign seed had. Now a follower pardons any refutation that came through a leader, and asks the node.

Steps 3 to 5 are package `fresh`, which has a model test with lost, doubled and overtaken messages. It fails if an ask is served by the probe just before it, or a probe serves one round too many.

## What was chosen

| Decision | Other options | Why |
|---|---|---|
| Control processes choose the leader, from each other's word every 50 ms | The node chooses | The node would notice a paused leader only after a timeout of its own link, over a second on a satellite. Its peers notice in 175 ms. The node keeps a session with every replica, for 5 bytes a second each, so there is no handshake to wait for |
| A follower sends its ordinary probe to the leader, and gets an ordinary reply | The follower asks "what may I say of this subregion?", as etcd's ReadIndex does | That needs all three holders to have one leader, which fails at every shard's border, and it rests on the leader's disk and clock |
| Each process pushes to the holders that it leads | The primary's leader pushes to both backups | One rule covers borders, failover and office records, and a node has one busy session |
| Fetches, inquiries and segments that a follower cannot avoid go straight to the node | Tunnel everything through the leader | No envelopes. It costs only that a replica without links of its own cannot do those |
| Batches reach the backups only through the control center | Directly where nodes can reach each other | See below |
| A new chain after an outage | Show batches whose parents are missing | The ledger, the proofs and the backups' shares all need a whole chain. A new chain needed no change to any of them, or to the stored format |
| The primary leaves its newest batch out of its replies until a backup confirms it | Repeat each batch with the next replies, as before | By calculation, with 18 nodes at 3% loss, one query in twelve would wait for a lost batch. No receipt rests on it, so none need |
| The inquiry carries a digest of the rows, and a matching answer is only a signature | The signature first, and rows on a second request | A liar could refuse the second. This way a lie arrives whole, in one round trip |

**Direct or through the control center.** The direct side is `92dbade`, for the simulator only. It is that design's best case, with none of the quotas and pings that it would need against a captured neighbour.

| Seed 41 | Through the control center | Direct |
|---|---|---|
| `storm` on `cellular`, 20 subregions, 30 queries a second: MB a day; wait, p99 | 277; 303 ms | 368; 303 ms |
| … on `satellite` | 292; 946 ms | 750; 1.8 s. I did not trace or tune this. A batch there crosses two satellite links |
| The control site cut off for 10 of 20 minutes, in a flood: readings acknowledged by the watermark | 46% | 100% |
| … the busiest sensor's transmit time; first battery at that rate | 1.0%; 229 days | 0.35%; 472 days |

So direct is plainly better while the whole control site is out, and worse on every other day. It misses the target by bytes alone, does not work behind a carrier's NAT, and brings back the partners' quotas, which were
most of the old node's constants. A site outage loses nothing without it: sensors keep their readings for four hours, and the primary has them on its disk too.

**The ids of further chains** were at first the start's id with a counter in the top bits, so that nothing had to be told. Meanwhile rekeyed nodes' ids had come to name their key, which left 12 random
bits to tell two starts apart. An honest node could then have been asked to sign for an earlier start's rival branch. A reply now names the live chain.

## Probes against the wait

`levee sim storm --subregions 20 --set queries.rate=30`, which asks each node as often as 300 queries a second do at full size. MB a day, and the p99 of the wait:

| Spacing | `cellular` | `storm-cellular` | `satellite` |
|---|---|---|---|
| `99ce283`: a quarter of the round trip, for each replica | 2,162; 137 ms | 1,689; 322 ms | 1,339; 807 ms |
| 100 ms (`68b6e9f`) | 287; 289 ms (12 subregions) | 301; 479 ms | 335; 807 ms |
| 95 ms and an eighth of the round trip | 276; 303 ms | 285; 508 ms | 269; 946 ms |
| The target | 300; 350 ms | 300; 550 ms | 300; 1,050 ms |

I expected the satellite to be the cheapest, and at a fixed spacing it was the dearest. Six probes are on their way at once, and each reply repeats the tips that have moved since the version
that its probe named: 45 MB a day against 15. Naming a tip only twice would have saved more, but a query would then wait a whole round trip whenever both were lost.

What is left, on `storm-cellular` with queries, in MB a day: the batch up once and two neighbours' down, 101; probes and replies, about 100 with their headers; shares, 29; audits, 9; the rest is headers, acknowledgements and repeats.
With no queries the first, the shares and their headers remain, and they are the floor of this design. Sending only one backup's shares would save 20 MB, but a resent reading's second receipt needs the other's.

## The scheduler

It sits under the messages, as a state machine, so the simulator sends the very packets that a cluster does. [Dialling out](dialling-out.md) says why it is not QUIC.

**Weights, not strict priority.** With strict classes, a captured neighbour's junk is "fresh", and starves the honest node's audit, which makes it `unavailable`. Each neighbour has its own stream in each class for the same reason.
**Alarming batches have no class of their own.** One cannot count before its parent, and an alarming reading flushes all that is open, so the fresh stream is never long.

A backlog each way for a minute, with probes every 100 ms (`TestABacklogFillsTheLinkButNotItsQueue`). The share of the link used, up and down, and the probes' p99:

| Window | `storm-cellular` | `satellite` | 5 ms, 256 kbit/s |
|---|---|---|---|
| By round trip, a third wider each round trip, 100 ms of queue | 54%, 72%; 461 ms | 73%, 42%; 1,020 ms | 90%, 54%; 304 ms |
| By one-way delay, the same | 72%, 67%; 660 ms | 68%, 67%; 1,200 ms | 73%, 76%; 461 ms |
| … an eighth wider, 80 ms | 69%, 81%; 417 ms | 70%, 71%; 955 ms | 83%, 84%; 354 ms |
| … a sixth wider, 80 ms, and a loss costs its own size (kept) | 79%, 79%; 514 ms | 72%, 73%; 1,048 ms | 80%, 83%; 391 ms |

By round trip, each direction took the other's queue for its own, and one of them lost. Gentler growth gave both more throughput and a shorter queue, which I had not expected. An eighth was not kept, since a window
that grows so slowly stalls at the 6% of packets and acks that `storm-cellular` loses.

**"Each session may always have one packet out"** was meant to keep a dead leader from holding the window. With eight replicas fetching segments it inverted the classes: an idle session passed the leader's
fresh batches, and each lone packet waited 200 ms for its ack. The link carried 12 KB/s of 32. Now the exception holds only for the session whose turn it is, and a packet asks for its ack when more is waiting.

**Several long fetches at once** shared the link so thinly that each passed its 20 s timeout and was asked again. A wiped node on 256 kbit/s was available after 79 s. With one at a time, its own log first, it took 30.

## An outage

The first run of `tower-down` was available 44 s after the repair on `storm-cellular`, against a target of 30. The node had logged each reading once, but also its neighbours' alarming ones and a courier's
report from each sensor each period. Without the couriers' reports it took 30 s.

Being available was the easy part. The outage's own window became `complete` far later, and each guess at why was only partly right. On `storm-cellular`, after being cut off:

| Change | After 10 minutes | After an hour | Readings that no node had at the repair, after an hour |
|---|---|---|---|
| The node logs each reading once | 390 s | | |
| It gives custody notes | 290 s | over 43 min | 1,895 gaps |
| Sensors that nobody answers send less, and retry at the primary ([trains](trains.md)) | 120 s | 18 gaps left at 12 min | 43 |
| Readings in custody rest after the repair | 120 s | 10 min 40 s | 49 |

I had expected custody notes to be enough. But a sensor retried an unanswered reading only at the backups, which were cut off too, so one loss on the air left it missing. And after the repair the count of gaps stood
nearly still for ten minutes: every sensor was sending its noted readings for their receipts, and the relays had no budget for the others. Resting those helped less than I hoped, and I did not find what holds up the last few dozen.
After a power cut all 120 readings of each sensor must cross the air, one to a report. Several to a report, or one receipt for many, is the design to try next.

## A revocation that dropped readings

A query does not wait for the backups of a primary that lags. Its part is `unavailable` anyway. But a revocation waits as a query does, and then takes every backup that is not marked as lagging for read.
Four seconds after a repair, at a wiped replica, it pinned a log at its first batch, and a sensor's acknowledged readings became gaps. One campaign seed showed it at one commit, and passed at the next. It was traced
only by going back to that commit. A broken promise that goes away by itself has not been fixed.

I first blamed the new link. But both rules stand unchanged in `99ce283`, so by reading, 0.2.0 has the fault too. It was not run there.

## What it cost

- A query at a follower takes two more hops. On a LAN the median wait went from 1.15 to 1.8 ms at 4,000 queries a second.
- `--from backup` can no longer be told from `--from control`. Keeping the distinction would have meant pings through the control center, 30 MB a day, to watch a link that does not exist.
- The attacker `hide` kept its batches from the control center and sent them to its backups. That now only cuts it off from receipts, so it pushes them and lies in its statements. Its old self is `hide-batches`.
