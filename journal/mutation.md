# Mutating the code

## The problem

A review removed ten checks at once from `7cfea8b`, among them "is this statement signed by that node, for this inquiry", and every test and
100 campaign seeds passed. Those ten were picked by hand, so nobody knew how many more there were.

## The tool

`tools/mutate` compiles every mutant into one binary, and an environment variable turns one on. Each test first runs once to note the mutants
that would have changed a value in it. A mutant then runs only those tests, quickest first. 2,786 mutants took 6 min 55 s on eight cores.

Gremlins and go-mutesting were not tried or measured. The tool was written instead because it must run one package's mutants against other
packages' tests (storage had none of its own), force single terms of a condition, and avoid a compile and link for each mutant.

A test must fail twice to kill a mutant, since the machine was busy and the server's tests use real time. A hang counts as a kill.

## What it found

With the packages' own tests, at about `7cfea8b`'s logic, **1,237 of 2,786 mutants survived**. The worst were not among the ten:

- `OpenStatement` without its signature check, and `ProveWithheld` without the batch's.
- A plain witness record accepted without its origin's tag.
- A backup that confirms a batch which it does not hold.
- The whole search for reports outside a proof's window.

Tests aimed at single survivors went slowly. Three plain models did most of the work: the ledger's answers as a list of versions, its silence
decided a slot at a time, and a log as a list of batches. They draw every time and value from a boundary. None found a difference from the code.
Storage is now tested by its messages alone, and proofs by spoiling one piece of a true one.

All ten of the review's mutants are killed. One of them, the primary's signature for old rows, has since left the code with its test.

| Package | At | Mutants | Killed | Harmless | Not settled |
|---|---|---|---|---|---|
| `report` | `0a76744` | 257 | 243 | 14 | 0 |
| `keys` | `0a76744` | 25 | 18 | 7 | 0 |
| `availability` | `0a76744` | 24 | 22 | 1 | 1 |
| `archive` | `df41679` | 503 | 415 | 43 | 45 |
| `replica` | `df41679` | 213 | 130 | 1 | 82 |
| `storage` | `df41679`, survivors again at `082f6e7` | 571 | 428 | 21 | 122 |
| `ledger` | `a84f3b6`, survivors again at `dba213b` | 824 | 721 | 64 | 39 |
| `proof` | the same | 235 | 212 | 1 | 22 |
| `control/prove.go` | the same | 60 | 39 | 0 | 21 |
| `control/{audit,condition,inquiry,probe,query,verdict}.go` | `dba213b`, survivors again at `082f6e7` | 356 | 253 | 7 | 96 |
| All | | 3,068 | 2,481 | 159 | 428 |

The first three rows ran on `0a76744` with the archive's model test added. No run had the simulator's or the campaign's tests, or any test slower
than 2 to 3 s, so some of the unsettled would die there. The rest of `control` (following logs, expiry, forks, clocks, alarms, orders) was mutated only before it was rewritten.

## Why the harmless ones are

`tools/mutate/harmless.txt` lists each under its reason. The reasons come from reading the code and are model-labelled. Most only skip a cache or
a shortcut. Others are refused by the next check, move a size limit or a time-out by one unit, or put a few needless batches in a proof.

## What is not settled

Most are about pace, memory and liveness: the probe sweep's order, paging of claims and back-off in `replica`, adoption's queue, hailing, rations,
and the ledger's forgetting. These bear on a label or an accusation, and come first:

- `control/verdict.go`: the control center's own check that its log agrees with an inquiry and has not expired under it. Storage makes the same check, and that one is tested.
- `control/condition.go`: a clock that is not in step, as a fact in a part's standing.
- `control/verdict.go`: splitting a large proof, and its ration.
- `proof/version1.go` and `ledger/version1.go`: an unavailable part, and several orders about one sensor, in a proof of version 1.
- `ledger/orders.go`: which later order overtakes one that waited.
