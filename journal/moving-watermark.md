# A watermark that follows the evidence

## The problem

The watermark was the clock less 18 s, so that a reading resent several times was not yet a gap. But nearly every slot is accounted for within a
second or two, and a query for pressure above 80 kPa needs only a digest for the others. The all-clear was 18 s old for the sake of the rare slot.

## When to fix it

- **After the probes, in each shard.** The freshest, by one round trip. But shards would reach different watermarks, and an answer has one. Lowering a
  shard's reply afterwards changes its counts, so each reply would have to carry the times of its last 18 s of slots. Not built.
- **Before the probes.** Chosen. Evidence only grows, so a slot that is accounted for when the query arrives still is when it is answered. The rest of the
  path takes a fixed watermark as it always did, and so do proofs: the verifier recomputes from the stated watermark, and needed no change.
  A query across shards first asks each for its own, which takes no storage node, and falls back to `lag` if one does not say within 50 ms.

Soundness does not depend on it. `AppendPart` lists every gap up to whatever watermark it is given, so a mistake here can add a gap but not hide one.
The checker has a rule for that mistake, and a planted one (passing silent slots) is caught by the campaign's first seed.

It costs 2.2 µs for the example query, beside 13.7 µs for reading its rows (`go test ./internal/ledger -bench 'Watermark|Answer/example'`), and takes no turn at the process's lock.

## The audit is what bounds it

I expected the radio's slowest reading to set the figure. It was the audit: a part is `unavailable` if the watermark passes what its primary has signed for.
Simulated, 20 subregions, radios always on, 3 minutes, the same in `calm` and `storm` to within 0.2 s:

| Audit every | Lag p50 | p99 | CPU of the run |
|---|---|---|---|
| 5 s, as before (4.5 s, on a tick of 1 s) | 3.3 s | 5.0 s | 2.67 s, 2.90 s |
| 2 s | 1.9 s | 2.0 s | 2.98 s, 3.18 s |

An answer waits for the stalest of its 16 audits, so with their phases spread out the first row would tend to 5 s, and a satellite link adds to that.
I took 3 s. The full network in `peak`, radios asleep, then gave p50 2.4 s and p99 3.0 s for example queries with healthy parts.

Letting the watermark pass the audit was the other way. Rows come from the log, not from the audit, so no promise would break; but `complete` would
cover rows that the primary had not yet been asked for. One case of that remains on purpose: a replica that stands in for the one that set the watermark
counts the other's audit, since otherwise a failover would turn a healthy part `unavailable`.

## What it does not do

- One dead sensor holds an answer back for 18 s of each 30, and an outage for good: passing them would add a gap. Over all of `peak`'s queries p99 is still 18 s.
- It also looks at slots before the window. Otherwise `last=5s` would be `complete`, up to its first slot, on a levee where nothing is heard. For the same reason
  it stays put during a network's first `lag`.

The guard "delivered by the watermark" had used the median watermark lag as its deadline. That would have moved the goal with the figure, so it now uses `lag`.
