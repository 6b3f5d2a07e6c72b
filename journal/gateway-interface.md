# The interface between a gateway and a shard

## The problem

Every control process is a front end for the whole network. It has its own failure detector, hub and mirrors, and some 25 kinds of remote call, in HTTP handlers that the simulator cannot run.
[Lists and actions are now local](local-actions.md), but each process still watches every other. Gateways will take all of that over, and several people must be able to build them at once.
This entry fixes what passes between the two. [The fan-out](fan-out.md) says what was built, and where and why that differs.

## The connection

The plan was HTTP/2 from the standard library, with a request for each call. `go run ./bench/multiplex` tries that against today's pools, and against numbered frames on one connection.
Both ends are one process, with TLS, on three cores of a busy 32-core EPYC machine. The figures are ranges of three runs in turn.

| | HTTP/1.1 pool | HTTP/2 | Frames in one HTTP/2 stream | Frames on TLS |
|---|--:|--:|--:|--:|
| CPU for 2 KB, one caller, µs | 63 to 92 | 127 to 165 | 40 to 49 | 38 to 45 |
| 2 KB, 64 callers | 59 to 63 | 96 to 104 | 45 to 49 | 28 to 31 |
| 100 KB, 8 callers | 156 to 181 | 525 to 535 | 404 to 435 | 186 to 202 |
| 1 MB, 8 callers | 1,130 to 1,280 | 3,170 to 3,740 | 3,160 to 3,550 | 1,640 to 1,690 |
| 300 callers at once: CPU in ms; connections | 445 to 881; 300 | 33 to 38; 1 or 2 | 16 to 20; 1 | 5 to 17; 1 |
| 1,000 calls given up: the same | 2,670 to 2,990; 1,000 | 115 to 130; 1 | 48 to 52; 1 | 40 to 50; 1 |
| A small call beside 1 large reply at 10 Mbit/s, ms | 1 | 32 | 18 | 19 |
| Beside 8 | 9 | 216 | 97 | 97 |

The narrow link is imitated in the program, and is fair to each connection. It has no delay and no loss, since the kernel had no `netem`. Loss would cost one connection more than many.
The frames have no flow control and no cancelling, which the real ones need. HTTP/2 frames of 256 KB saved a seventh of the CPU, and made a small call wait 3 s.

I also put every call between real processes on HTTP/2: [the patch](gateway-interface-http2.patch). This is `bench/width` with 8 shards of 8 subregions, all on the same three cores, without TLS, in three runs in turn.

| Whole-levee answers a second | Pools | HTTP/2 |
|---|--:|--:|
| One client | 141, 157, 132 | 97, 129, 125 |
| 32 clients at one process | 940, 1,174, 854 | 726, 889, 896 |
| 32 clients, spread | 558, 754, 601 | 471, 467, 475 |
| Control cores for 20 consoles | 0.73, 0.81, 0.73 | 0.91, 0.91, 0.95 |

So one connection is right: a burst or a hung peer costs a twentieth of what it does with pools. But `net/http`'s HTTP/2 doubles the cost of a call, triples that of a byte, and cannot put a small reply first.
I had expected it to lose only on large replies. Today's calls stay on pools, which now share a fixed number of files.

**A gateway and a control process exchange messages in frames on one TLS connection, as two control processes do** (`net/transport`). That is the cheapest, and the simulator already runs such links, with their breaks, delays and rates.
The gateway dials, with a certificate of its own role. A control process dials no gateway, and so has one connection for each at any width.

## The messages

They are one-way, and in order. A break loses all that was under way, and the gateway asks again. They go in `proto/message`.

| Down | Has | Up, in return |
|---|---|---|
| `Watch` | The gateway's clock, and how far it has read this start's changes | A `Pulse` at once, at each change and every second. Then `Changes` |
| `Ask` | Some `Question`s, which one round of probes serves | For each, a `Head` and then its `Piece`s, or a `Refusal` |
| `Follow` | A `Question` that stands, and its place | Rows as they arrive, in `Piece`s. Its labels come by `Ask` |
| `Credit`, `Drop` | A question's number: send so many more bytes, or stop | |
| `Revisions` | The note that nodes gossip today | The same |

| Type | Fields |
|---|---|
| `Pulse` | The process's start, plan, digest of revisions, clock and round trip to storage. Its `Rank`, its troubles, and whether it sheds load. The watermark that it offers. For each district, counts of its nodes by state |
| `Changes` | The present state of each alarm that has changed, with its version, and new entries of the operator log. The first after a `Watch` has the open alarms only |
| `Question` | A number. What is wanted: rows, overview, `latest`, series, status, alarms, actions or sensors. Its subregions, window, watermark and limit. The form of the bytes. The gateway's plan and clock. The client, its token's `Bearer`, and whether it is on duty |
| `Head` | The number, the shard's plan, and its `Rank` for this question. The window and watermark. A summary for each district: the worst label, totals, and only the parts that are not well. The border. How many bytes follow in each section |
| `Piece` | The number, a section, and up to 16 KB |
| `Refusal` | The number, and a named cause: busy, too many, misdated, token ended, or bad |

Actions and requests about one shard do not use these. A gateway passes them on by HTTP as a proxy would, with the client's own token. So the shard decides, and a gateway can confirm nothing.

### One rank

| Rank, best first | Replaces | The gateway |
|---|---|---|
| `Fit` | | Asks it, or its twin if that is fit and less busy |
| `Slow` | `Limping`, `MayLimp`, `Faltering`, `DiskStalled` | Takes its reply, but asks a better twin first |
| `Behind` | `Trailing`, `Rejoining`, `JustBack`, unread history | Asks the twin too, if the reply has an unavailable part or may lack records |
| `CutOff` | `Isolated`, `MayBeBehind`, `Stranded`, `Alone`, a wrong or unchecked clock | Uses it only if no replica does better |
| `Starting`, `Asleep` | Not ready; a standby | The same, and never asks one that sleeps |
| `Silent` | Down, silent, straggling | Sets this itself after three missed pulses, and does not wait for it |

A rank only chooses among replicas, and no label may rest on it. That in a `Head` is the one that counts, since history may be unread for one window and not for another. The API's `Levee-Doubts` is derived from the ranks of the replies that were used.

### Joining without decoding

A reply's sections are its parts, gaps, pending entries and rows. Each is already in the client's form: JSON elements, CSV lines or Arrow batches. Shards are in order of subregion, so the gateway writes a heading from the `Head`s, and copies the sections shard by shard.
A label comes first in every form, so it waits for all `Head`s, and for no `Piece`.

Two shards can count one slot, or one can list as silent what the other has. So what concerns a sensor that may be in both goes in the `Head`'s *border*, as values: today's `Counted`, and those sensors' silent gaps. The gateway gives the borders to
`query.Settle` and `query.Conclude`, and encodes only those gaps itself. A dispute over sealed history still takes a second round. `latest` is a summary too: each shard sends its top few.

A question about one shard leaves the watermark to it. For several, the gateway takes the least that their pulses offer, and no earlier than `now − lag`. Whether the offers are worth having is still to be measured.

### Invariants

1. **A part rests on a probe that was sent after its query arrived.** An `Ask` leaves after the last of its queries came, and the shard begins a probe after it has the `Ask`. No `Head` is used for a query that came later, and nothing in a `Pulse` enters a label.
2. **A gateway can only make a label worse.** A shard with no `Head` is `unavailable`.
3. **Each `Head` names its plan.** If that has subregions which the gateway's lacks, a question about all of them is not `complete` until the gateway has the plan and has asked them.
4. **A shard checks the gateway's clock** in each `Question`, as `DatedWrongly` does now, and its token, as `HasEnded` does. So a gateway needs no disk, and [holds](quorums.md) no revocation. It takes named tokens once any shard that has caught up has given it the revisions.
5. **Small goes first.** A sender has one `Piece` in the socket at a time, and anything else passes the rest. In the trial, waiting for one piece from each of eight replies cost 97 ms.
6. **Memory is bounded by credit.** A question has 64 KB at first, and more as its client reads. A slow client holds up nobody else's, and the shard makes rows only as they can be sent.
7. **A shard needs no gateway.** It keeps nothing for one but the place in its changes and the open questions, which a break drops.

## The code

The gateway's core is a `message.Node` with no disk and one more method, `Begin(now, request, deliver)`. A gateway that is built into a control process has its own shard behind a `message.Sender` that is a queue.

| Piece | Package | From `httpapi` |
|---|---|---|
| The messages | `proto/message` | New. It comes first, and the four below can then go side by side |
| The shard's end: pulses, changes, rank, credit | `shard/outlet` | `batch_shard`, `shard_parts`, the shard's half of `answer`, `watermark` and `health`, and the `shardCall`s that read |
| The gateway's core: who is up, whom to ask, when to give up | `gateway` | `batch`, `shard`, `peer_shard`, `peer_life`, `stragglers`, `controls`, the other half of `answer` and `watermark`, and `gateway/convoy` |
| Joining | `gateway/join` | The merging in `answer`, `long_answer`, `long_series`, `series`, `latest`, `status`, `sensors` and `shared_lists` |
| Wide streams | `gateway/feed` | `relay`, and the parts of `feed_round` and `stream_missed` that span shards |
| The process, its keys and placement, and passing requests on | `run/roles`, `ops/deploy`, `serve` | New |

Deleted once the two paths have given the same answers: `hub`, `batch_hub`, `batch_pair`, `tallies`, `relayed`, `severed`, `outdone`, `trailing`, most of `doubt`, the far half of `near`, `gateway/bulletin` and `gateway/mirror`. That is about 1,800 lines.
`mirror` and `relayed` must wait for alarms that lie in one shard, since the webhook reads them.

These stay with the shard: actions, notes, tokens, rules, kept answers, backups, proofs, the webhook, admission and the routes. `peers` stays for the twin, the shards beside it and the circle of kept answers. Three things still reach further, and move to the gateway:
pushing a revision to every shard, the search for a kept answer that its circle lacks, and the alarm for a dead shard whose neighbour is dead too.
