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

## Three rules that broke in the collapse of a million sensors

| Rule | Finding |
|---|---|
| The watermark is no older than `lag` | The checker's allowance for clocks was too small for those machines. A server sets the watermark to its own clock less `lag`, after the request has come, and then only moves it up. In a collapse nothing moves it, so a clock that is over 50 ms behind the client's breaks the rule in every answer. The same run's windows missed by 1 to 8 ms beyond those 50. With one clock it broke in none of 15,000 simulated answers of 0.6.0 under overload, nor in 630 of an overloaded real shard. The machines' offsets were not measured, so this rests on that reasoning |
| A row once returned is not hidden | By reading. The checker wants an `unavailable` part to have every reading that was acknowledged over a minute ago, unless there has been a fault. The collapsed replicas were up to three minutes behind, each in other logs. Their labels were true, but the checker was right that a sound replica must not be so far behind. It did not happen again in the simulated collapses of 0.6.0, which gave hardly any receipts |
| A stream's label is recent | It goes with streams |
