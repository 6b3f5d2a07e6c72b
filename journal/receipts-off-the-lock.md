# Receipts that do not wait for the ledger

## The problem

In 0.6.0 one goroutine read every node's packets, and took the process's lock twice for each batch. So whatever held the lock held up receipts.
Late receipts brought resends, those brought batches, and the batches kept the lock busy. After a pause of 15 s, a flooded shard with 1.5 times the CPU that it needed never came back.

## The design

A message is handled in two steps. `Arrive` checks it and passes on what receipts need, and never takes the lock. It then waits in the *mail*, which other goroutines take to the ledger.

**The forwarder passes only what the intake would.** That is the batch which extends the last one, under the present key, while the log's ration has room. The first of a chain, an orphan, a fork and a repeat all go the old way. When the intake has taken one, it opens the way again, also for those that wait behind it.

**The argument for `complete` is unchanged.** It never assumed that control holds what a backup does. A backup names all that it has, and a query waits until the ledger has read that. Fresh messages keep their order, so a batch is entered before the reply that names it, and no needless fetch goes out.
The forwarder acts on routes and revisions as of the last turn at the lock. That is the same as if the batch had overtaken the messages that wait, which a backhaul's streams allow anyway.

**The ration needed care.** A backup's copy has none, since it holds only what has passed the primary's. So the ledger may not refuse a batch that has been forwarded. And one that it does not enter, as after a broken link, is charged all the same. Otherwise a cheat would gain 256 KB each time that its ration came out of debt.

**The backlog** is fetched batches and segments. It has a line for each sender, node and chain. One letter of it waits for the lock at a time, after the fresh ones.

## Options

| Option | Result |
|---|---|
| A lock for each subregion | Not built. The simulator runs one goroutine, so it could not find the wrong `complete` that this risks |
| The forwarder with a ration of its own | Not built. A cheat could spend both |
| Replies to probes before waiting batches | Not built. Each reply would name a batch that the ledger lacks, and bring a fetch from three holders |
| Several pollers for the nodes' sockets | Not built. The reader takes 0.09 of a core in a full flood, and each further one would cost wake-ups when calm. Instead the nodes' own goroutines take all frames once the reader is 10 ms behind |
| One line of the backlog for each sender and node | Built first. A new batch that had once waited for its parent drew all later ones into the line, behind the old chain's long replies. So fresh readings stayed behind the backlog. Lines now go by chain, and a new batch leaves its line once the parent is in |
| Dropping a batch that comes before its parent, as 0.6.0 did | In a flood another comes during each fetch, so a slow process chased the chain's end and checked each batch twice. Up to 64 KB of them are now kept |

## What each change gains

The case floods 40 subregions, holds each replica to a share of a core, and pauses both for 15 s. It then wants an answer about the last 6 s, which takes a watermark that recent. Each row is one run on a shared machine.

| Build | Share | Alarming readings are rows in time after | Well after |
|---|--:|--:|--:|
| 0.6.0 | 0.105 | Never | Never |
| The forwarder and the mail alone | 0.105 | 30 s | Not in 75 s: the ledger had caught up after 35 s, but the sensors' resends held the watermark back |
| With wait notes, group commit and [the simulator's findings](short-of-cpu.md) | 0.088, or 1.25 times the need | Under 15 s | 15 s |
| The same | 0.073 | 15 s | 45 s, for the same reason. Another run took 22 s |
| With the radio's later changes too | 0.073, or 1.1 times the need | 15 s | 15 s |

All 200 links of `storm` were cut for three minutes, on five cores. After the repair a stream's labels were at most 1.0 s apart, where 0.6.0 had 17.7 s. The backlog was read in under 7 s.

## Lists

A list or an action looked at the node every 5 ms while it waited, and took the lock up to three times for each look. It is now woken by a peer's word, a reply that is waited for, a record, a sync or a beat. A busy node has those all the time, so a wait that has lasted also rests for an eighth of its age. This was not timed by itself.

## Queries that waited for syncs

0.6.0 held a query until no batch near it was unsynced. In a flood that is never, so queries waited for the whole patience of 0.1 to 0.2 s, and then had no protection. Syncs also followed each other without a break, and each had every subregion looked at.
A query now waits for the batches that were entered by the time that it had its replies: two syncs at most. Syncs that no query waits for are 50 to 100 ms apart, which is how long a streamed row can be unsynced.

That wait was the CPU which the fixes of 0.6.0 had added to a flood. Each build ran once, in turn, on five cores:

```sh
levee bench masking --subregions 150 --seed 7702 --rate 40 --warmup 30s --for 35s --set everywhere=0 --set watch=0 --set streams=3 \
  --set 'values.floods=[{subregions: all, at: 5s, rise: 15s, share: 0.5}]'
```

| Build | Cores of both control processes | Query wait, p99 |
|---|--:|--:|
| `f1603248`, before those fixes | 0.58 | 15 ms |
| 0.6.0 | 0.77 | 16 ms |
| 0.6.0 with those syncs switched off | 0.59 | 14 ms |
| Now, with judging from tallies and fewer batches too | 0.55 | 11 ms |

At 1,000 subregions 0.6.0 also had five times the p99. That did not show at this size, where the disk syncs quickly. So it is put down to the same wait only by reading.

## What a flooded shard takes

`levee bench flood --seed 7 --for 60s --set queries=light`, once, on five cores of a busy machine, in the flood's eleventh and twelfth minutes: 0.46 and 0.40 of a core for the two control processes, with the lock held 11% of the time. The query wait was 35 ms at p99.
The aim is 0.35. In the flood's second minute they took 0.34 and 0.24, and what grows after that was not profiled. The busier one's profile then had no large item:

| Work | Share |
|---|--:|
| Sending packets and frames | 18% |
| The masking detector, which holds the lock for 20 ms once a second | 10% |
| Judging danger, and other work without the lock | 10% |
| Signatures; tags | 8%; 3% |
| Writing the store | 8% |
| The collector and allocation | 9% |
| Audits; entering reports | 4%; 3% |

## A loop that never ended

In one overloaded flood, both control processes stopped in the network's fourth minute and spun for good. There was no stack. A search of every open-ended loop found one in `trailFinder.rewind`, also in 0.6.0. It looked five periods back from a carried digest. Before the network's first period that is never reached, and it held the ledger's lock meanwhile. A request for the latest readings sets it off, and the run had 20 consoles.
`TestTheSearchForACarriedDigestEndsAtANetworksFirstPeriod` hangs on 0.6.0. The look back had gone by then for another reason.

## Three rules that broke in the collapse of a million sensors

| Rule | Finding |
|---|---|
| The watermark is no older than `lag` | The checker's allowance for clocks was too small for those machines. A server sets the watermark to its own clock less `lag`, after the request has come, and then only moves it up. In a collapse nothing moves it, so a clock that is over 50 ms behind the client's breaks the rule in every answer. The same run's windows missed by 1 to 8 ms beyond those 50. With one clock it broke in none of 15,000 simulated answers of 0.6.0 under overload, nor in 630 of an overloaded real shard. The machines' offsets were not measured, so this rests on that reasoning |
| A row once returned is not hidden | The checker wants an `unavailable` part to have every reading that was acknowledged over a minute ago, unless there has been a fault. The collapsed replicas were up to three minutes behind, each in other logs. Their labels were true, but the checker was right that a sound replica must not be so far behind. The simulator repeats it on today's code, with 12 subregions at 95% and `cpu.control` of 0.01, which is less than they need even when dry. With 0.013 no rule broke. Receipts that do not wait make it easier for a starved ledger to be that far behind, so the rule stays as a sign of too little CPU |
| A stream's label is recent | Not traced here |
