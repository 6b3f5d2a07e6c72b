# Mutating the code

## The problem

A review removed ten checks at once from `7cfea8b`, among them "is this statement signed by that node, for this inquiry", and every test and
100 campaign seeds passed. Those ten were picked by hand, so nobody knew how many more there were.

## The tool

`tools/mutate` compiles every mutant into one binary, and an environment variable turns one on. Each test first runs once to note the mutants
that would have changed a value in it. A mutant then runs only those tests. A test must fail twice to kill one, and a hang counts as a kill.

Gremlins and go-mutesting were not tried or measured. The tool was written instead because it must run one package's mutants against other
packages' tests (storage had none of its own), force single terms of a condition, and avoid a compile and link for each mutant.

Survivors are what costs: in `control` each would run most of a minute of tests. So a mutant gets a budget of CPU time, and first the tests that have
killed its neighbours. Survivors then run again with a large budget. With a budget of 3 to 6 s, 7,087 mutants took 4 min on six cores, and the 65 survivors
that were not yet listed took 2 min more. The budget has a price: 24 of those 65 survived only because their tests are slow, or are the simulator's.

Limits were first of wall time, which on a busy machine takes a slow run for a hang, and so for a kill. They are now of CPU time.

## What it found

With the packages' own tests, at about `7cfea8b`'s logic, **1,237 of 2,786 mutants survived**. The worst were not among the ten:

- `OpenStatement` without its signature check, and `ProveWithheld` without the batch's.
- A plain witness record accepted without its origin's tag.
- A backup that confirms a batch which it does not hold.
- The whole search for reports outside a proof's window.

A second round, on the code from `ed75aef` on, found these among others. They passed the quickest 3 to 6 s of their package's tests; slower ones were not tried.

- A part answered as available by a clock that is out of step.
- A status that names only some of a node's tips, counted as read. A backup's claim after a restart, passed over.
- An order confirmed before it was on this disk, or on any holder's.
- A horizon that does not say when its segments were made, so that a replica without them would answer.
- A proof of version 1 with any label at all.
- A move of a process signed by the Authority's key, and not the root's.

A third round took the code that had been in flux: the prober, shards' answers, feeds, alarms, export and the roster, and how `api` reads a query and adds up a stream.
**936 of 2,342 mutants survived** the quickest 1 to 3 s of their own package's tests. Other packages' tests, or slower ones, would have killed some. Among them:

- A merged answer without a shard's gaps, or its label. The worse of `unavailable` and `suspect` taken for `suspect`.
- A reply to an older probe that clears a later query's deadline. A node revived by a reply that came too late.
- A stream's reader whose first answer is that of a round begun before it joined.
- A doubt that does not grow with a later finding, so that the later readings are not `suspect`.
- A `min` that bounds nothing. The test of bounds compared `values` with `Matches`, and `values` calls `Matches`.
- Arrow with no watermark row and no subregion on a gap. Its only reader in the tests was our own, which looks at neither cell.
- A flood alarm that ends while its storage node's radio is cut, or its sensors are drowned. This is in `control/danger.go`.

That round found no wrong answer and no loss, and changed no product code. It did show two oddities. `ReadJSON` took `.1` and `01` for numbers; `5cae221` has since removed it,
for other reasons. And where a subregion is exactly 256 m long, `Cell` of a cell's `KM` can be the next cell. That has [since been fixed](bugs/w18-cell-of-a-km.md).

A fourth round took the detector and `control`'s watches and operator calls. **635 of 1,415 mutants had survived** the quick tests. Among them:

- Stakes that were never paid for: the relay test's savings not spent, and full again after a restart. The two tests of the bound count false alarms, and neither runs that code.
- A comparison that goes on from all its winnings, and one whose evidence outlives an operator's `clear`.
- An old hypothesis that raises a new alarm on 6 nats after a `clear`.
- A search that never names a second relay, or a storage node. A search of only one of a shard's subregions.
- A detector's finding that is never recorded, so that no part is `suspect`. An operator's note that is never filed.
- A danger ended under rules that only the other replica has read, and an operator's `ack` dropped for waiting, though the alarm had no news.

It found no wrong answer and no loss, and changed no product code.

### Two faults

Both came from reading why a mutant survived, not from a mutant itself.

- **A message of two kinds** (`6c8fd7a`). Storage's quota goes by one field of a message, and its handler by another. A Push with a Ping added passed the
  quota as a Ping: 5,000 of 5,000 were taken, against 513. It would also pass the wait until a node knows who is locked out. The decoder now refuses a second field, which
  mends every receiver at once.
- **A true proof that fails to verify** (`8e52aa7`). The search for the report behind a missing reading stopped at the first that named its slot, tag unchecked.
  So anyone with a radio could spoil the proofs of a window. So could a second version, a digest carried three periods late, and a telling dated before the reading or over
  128 periods after it. Now only a genuine claim of that very reading ends the search, and one that is not found nearby is sought in all the originals.
  That reads the batches near a gap a second time; the cost was not measured.
  A report that only a node more than three subregions away had logged was still left out. Since `b1e532a` the ledger does not take one.

### Which tests worked

Tests aimed at single survivors went slowly. Three plain models did most of the first round's work: the ledger's answers as a list of versions, its silence
decided a slot at a time, and a log as a list of batches. They draw every time and value from a boundary. None found a difference from the code.

`control` had only tests of a whole small network, which take 0.1 to 3 s and seldom reach an edge. Its rig is one process with no peers and no timer: a test sets the
state, calls one part and reads what was sent. The first 37 such tests took 0.2 s, and killed most of 219 survivors: 37 were left. Storage is tested by its messages,
and proofs by spoiling one piece of a true one. The second round's tests cost about 4 CPU-seconds in all.

For the prober, one table did most: each row is a story of queries and replies, with the times at which probes must go and the node be given up. With a few
tests of the backlog it killed 113 of 125 survivors, in 0.04 s. A feed is tested without its goroutine, a step at a time, and its pace under `testing/synctest`.
Most earlier tests of streams read through the Go client. Those that were tried passed even when a feed posted empty events, probably because the client then reconnects.
The third round's tests cost about 0.9 CPU-seconds in all.

The detector's tests had been stories of a whole subregion, with loose bounds on the outcome. So the comparison could lose its steady stakes, or its stakes on a surge, and pass.
Small worked examples did better: how many losses withstand each doubt, what a team's price is, and what the census holds after two or three reports.
Bets that neither win nor lose make the wealth equal to the stakes, which can then be held against the allowance exactly. With one candidate, blame must equal Bayes's rule.
The first 27 such tests killed 294 of 460 survivors. The fourth round's tests cost about 0.5 CPU-seconds in all.

## The counts

The code and tests are those of `47f282c`, with the three tests that `457966f` adds. Each package ran against its own tests, and the ledger against `proof`'s too.
Survivors that were not yet listed ran again with the simulator's tests, and those of up to 5 s.

| Package | Mutants | Killed | Harmless |
|---|---|---|---|
| `control`, 33 of 53 files | 1,833 | 1,634 | 199 |
| `control/catalog` | 409 | 368 | 41 |
| `control/clock` | 158 | 144 | 14 |
| `availability` | 30 | 28 | 2 |
| `ledger` | 1,630 | 1,421 | 209 |
| `proof` | 300 | 263 | 37 |
| `storage` | 1,096 | 1,007 | 89 |
| `report` | 274 | 255 | 19 |
| `keys` | 94 | 66 | 28 |
| `signedlog` | 558 | 487 | 71 |
| `segment` | 67 | 66 | 1 |
| `revision` | 148 | 143 | 5 |
| `catchup` | 490 | 457 | 33 |
| All | 7,087 | 6,339 | 748 |

`segment`, the catalog's `tasks.go`, and `control`'s `assemble.go`, `node.go` and `schedule.go` changed just after. They ran again at `7054c77`: of 335 mutants,
313 were killed and 22 are harmless, six of them new to the list.

The third round's counts are of `40a9b9f`, and for `export` of `5cae221`. `control`, `httpapi` and `export` ran against their own tests.
The rest ran together, against all their tests and those of `export` and the ledger.

| Package | Mutants | Killed | Harmless |
|---|---|---|---|
| `control`: `probe`, `pace`, `trip`, `deadline`, `backlog` | 279 | 271 | 8 |
| `httpapi`: `answer`, `shard`, `watermark`, `feed`, `feeds`, `feed_chunks` | 302 | 281 | 21 |
| `query` | 189 | 185 | 4 |
| `excerpt` | 37 | 33 | 4 |
| `alarm` | 542 | 533 | 9 |
| `export` | 243 | 232 | 11 |
| `message` | 73 | 72 | 1 |
| `codec` | 38 | 30 | 8 |
| `roster` | 207 | 198 | 9 |
| `api`: `answer`, `change`, `stream`, `filters`, `query` | 353 | 349 | 4 |
| All | 2,263 | 2,184 | 79 |

Some files of the first table ran again then, and are not counted twice. The ledger's `excerpts.go`, storage's `answer.go` and `control/relay.go` had no new survivor.
The ledger's `enter.go`, `need.go` and `part.go`, `proof/recompute.go` and `control/audit.go` had changed: of their 483 mutants, 441 are killed and 42 are harmless.

The fourth round's counts are of `5242ab6`'s code. Each package ran against its own tests, with 3 s for a mutant of the detector and 6 s for one of `control`.

| Code | Mutants | Killed | Harmless | Unsettled |
|---|---|---|---|---|
| `control/detect` | 1,051 | 963 | 86 | 2 |
| `control`'s other 15 files | 364 | 350 | 13 | 1 |

The 15 files are the alarms (`alarms`, `danger`, `health`, `silence`, `stuck`, `locate`, `rules`, `vitals`), and `backup`, `deliveries`, `news`, `notes`, `operator`,
`series` and `spares`.

## Why the harmless ones are

`tools/mutate/harmless.txt` lists 932, each under its reason. The reasons come from reading the code and are model-labelled. 381 only skip a cache or
a shortcut, 109 move a limit by one unit, 44 turn an exact tie, and 111 change nothing.
28 make the detector search or save more; what that would do to its speed was not measured. 117 pace fetches, repeats or sealing otherwise. They cannot make a label better, but
several would slow a backhaul or make it `unavailable` more often, and only the simulator's figures would show that.

A reason can be wrong. A second reading of the first round's list found three, which now have tests: a log's answer cut short by repeats of one row,
a writer that goes on from a thief's branch, and a batch under the present key taken for a stolen one. An outside reading then found two of ten
chosen entries harmful, both in the verifier's fast path: without one, a proof with a second `label` after its signature verified. That path accepted a file that was
byte for byte what the signer writes, without parsing it. It is gone, so every file meets every check, and `levee verify` of 12,000 readings takes 0.34 to 0.37 s instead of 0.18 to 0.24.

The entries for proofs and keys, and all that said "another check refuses it", were then read again with the demand to name that check. Six more had none:

| Mutant | Harm |
|---|---|
| `OpenStatement` ignores a failed `Peek` | A batch that storage 0 signed passes for its denial |
| `MAC.Tag` keeps a long message among the short ones | Its first 16 bytes get its tag |
| `Authority.Sensor` always derives receipt keys | A sensor's key file has none. Only tests on real processes would fail, and the tool does not run those |
| `held` does not call a store damaged (two mutants) | The process crashes at the same hole at every start, and never rebuilds |
| A node that has never replied is not down | Queries wait for the reply, but status and the danger rules do not |

Each now has a test, and the rest name their check in the list. "Another check refuses it" was too easy to write: it never had to say which.

## What is unsettled

These were mutated, but their survivors have neither a test nor a reason. So the tool exits with 1 on them.

| Code | Survivors | What is known |
|---|---|---|
| `detect/relay.go`, `promising` | 1 | It counts a storage node as one of a team in the cheap bound. No case was found in which that skips a search that would win. |
| `detect/relay.go`, `grow` | 1 | It lets a team hold one sensor twice. That only raises the price, unless a subregion has fewer than about 16 sensors. |
| `control/silence.go` | 1 | It counts silent sensors across a shard's edge, where the ledger does not know them all. |
| The rest of `api` | 153 of 182 | Only the tests of `api`, `query` and `export` were tried, and not those of `httpapi` and the command line, which call much of it. |

## What was not mutated

- The rest of `httpapi`: admission, tokens, series, proofs, webhooks, and the relay of another shard's news. The Go client.
- The danger rules (`node/danger`), `daemon`, the sensors and their routing, `transceiver`, and all of `platform`.
- The simulator, the checker and the command line.
- Whatever has changed since `5cae221`, outside the fourth round's files.

The tool changes no constant, operator of arithmetic, argument or returned value, and removes no lock.
