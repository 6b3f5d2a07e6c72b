# Taking `control` apart

## The problem

`internal/node/control` had 13,528 lines in 113 files. Each part was a struct with only the fields that it needed, but nothing held it to them. `hist.office.peers.guestOf(node)` and `rd.auditor.startup.probes` compiled, and 19 of the 36 parts formed one cycle. One struct, `subregion`, had every part's state.

## The options

| Option | Why, or why not |
|---|---|
| Move `subregion`, `holder` and `storageNode` to a shared package, with their fields exported | Not built. Every part could still change a probe's state, and nearly every line of `control` would be renamed |
| A lock and a goroutine for each part | Not built. The order of a record, its sync and its effect on the ledger is what keeps several promises, and the simulator would have to schedule them |
| **A read-only view, and an interface for each part** | Chosen |

`view` has the clock, the process's readiness and the holders as interfaces, and a `Table` in which a part keeps its own state for each subregion. What else a part needs is its `Host`, and `control/host.go` has all of those in one place. The linter's rules go by path, so they already covered the new packages. `internal/layers_test.go` keeps the parts from importing each other.

The four planned packages left 7,382 lines in `control`. I had expected under 7,000, and had not counted the methods of `Node` that take the lock and pass a call on. So carried digests, proving and the process's own notes moved too, which left 6,813 with that day's other additions. The next cut would be the comparison of replicas, about 600 lines, which reads the insides of both `peer` and `holder`.

## No change of behaviour

Campaign seeds 7001 to 7012 were recorded with `levee sim --record` before and after the first five packages moved. Their logs, summaries, truth and answers were identical. The alarm files of two seeds differed, as they also do between two runs of the old binary: some sensors' names come in another order.

## Tests

Most tests of a part set some state of the whole process, call the part, and read what was sent. Those stayed, and now use only what the part exports. Those that need its insides moved, onto `parttest`, which has a real ledger, logs and office, and storage nodes that are always well.

Names that changed: `earshot` is `audibility`, `tellings` is `provenClaims`, `bequests` is `judgingDuty`, `terminus` is `carried.Receiver`, and `hindsight.go` is `danger_past.go`.

## The second judge

`tools/audit` went at the same time. Of its 25 drills, the recorder had one on the same theme for all but these, which it now has too: `leader-faults`, `leader-faults-satellite`, `border-leaders`, `late-leaders` and `captured-growth`. That comparison went by what each drill tries, and not step by step. At first two of them broke P1, because they revoked a sensor on the command line and the recorder's judge learns of orders only from its own requests.
