# A survivor is read, and never joins

## The problem

Until 0.4.0, a storage node that had outlived its network joined the restored one with the same keys. So every kind of state needed a rule for what came from the lost network:
horizons, plans, moves, actions, pins, revocations and indexes. A model's review of the 276 recorded bugs put 22 down to this, and 16 of those lost data or gave a wrong `complete`. Twelve of the last 22 such losses were here.
Five faults were still open:

- A restored process took a lost control store for its own.
- The readings of sensors that were added after the backup never came back.
- A window could be `complete` after a restore by 0.3.0.
- A survivor's retirement counted for a moment, and an old backup's guessed date could be 2 s late.
- A copy for practice posted to the real webhook.

## The options

| Option | Outcome |
|---|---|
| Go on patching | Each of the last four rounds of tests found new cases: 9, 1, 2 and 6 |
| Discard survivors | The simplest, but it loses confirmed readings |
| Refuse every other era, and import readings that prove themselves | Chosen. Segments already add up by union, and a report's tag needs no log behind it |

The price is a visit to each surviving machine. `restore --authority-only` avoids that in the commonest disaster, the loss of the control site.

## Decisions

- **The stamp is a key in the store.** A file beside it is what failed before: it is left behind when only `data` is moved, and replaced when a share is copied over the folder. The supervisor reads the stamp without writing, before each start, wipe, move or deletion.
- **A store with no stamp** goes by its folder's revisions, unless the folder has never run. In a network that this release has restored, every store has a stamp, so one without is refused.
- **The API keeps no state.** Each request has one part of the file and its revisions, and is sent again until nothing is pending. So any replica can take over. One long request would have needed its own retries.
- **A revoked sensor's chain of hashes** can span many parts. The file has each chain newest first, and each reply carries the batches that are known to lead to a revocation, signed by the Authority.
- **No plan of the lost network is needed.** A sensor's kind, phase and key follow from its id, so even a survivor that never heard of a growth gives whole rows for the CSV file.
- **An imported segment is marked in its entry.** Others may be left unread while their originals are in a log. This one has none. Dating it 0 would have done that too, but would have set off the alarm about unlisted history.
- **A second version goes to the CSV file** if the network has another. Two versions in one part both go in, and make the slot `suspect`, with nobody accused.
- **An old backup gets a retention of ten years.** A hold in the expirer would have been a new mechanism, and a refusal one more step in an emergency. Shortening the retention already says what it deletes, and asks. The limit is half the retention, since a backup just under the whole would lose nearly all of its readings as quietly.
- **A backup with no date** now ends with its newest reading, not 2 s later. A window that ends between that reading and the backup is no longer `complete`.

## Instruments' readings

At first they were left out, so whatever had been posted since the backup was lost unless its logger still had it. The file now has the batches of the bulk chains too, and the import files again what the table lacks.

- **A post proves itself by the Authority's signature,** as a segment does. Reading the control disk's table, as `salvage --csv` does, would have been less code. But that has no signature, and a storage node has no table.
- **Its form is checked too.** The decoder panics on bad bytes, which is right for a store, but a former root's thief can sign a batch.
- **An instrument need not be declared.** Readings are kept under its name and unit, so they are taken, and show once it is. To declare it unasked would undo a removal that the operator had made since the restore.
- **A second value for one time goes in,** and makes the answer `suspect`, as it would if it were posted. A sensor's goes to the CSV file, but there a second version accuses the sensor.
- **The file has each batch of posts once.** With every store's copy, 1.5 million readings of a network on one machine were sent seven times.
- **A shard waits for the holders itself.** With posts coming all the time they are always a step behind the log, so a later try could not tell whether they have the imported ones.

On real processes, 1.5 million readings were posted after a backup, and imported while other posts came and a replica restarted. Their CSV answers were the same as before, and again after every control disk had been wiped.
The printed count lacked the 120,000 whose reply that restart had lost. With a storage node down the import exited with 3, and another network refused the file.

## What stayed, against the plan

The review expected 1,500 lines to go and 500 to come. About 1,400 went, and as many came, since that change also brought the stamp, three kinds of restore, the dating of old backups and a migration. Salvage and import alone are about 850.

Equality stops honest machines. A captured node can name any era, and may have kept the lost network's signed records. So these stay:

- horizons name their era, and a restore signs the backup's again;
- a lost network's revisions are void, and its acknowledgements and retirements are withdrawn;
- a rekey after a restore outranks every certificate of the lost network.

So does what opens the stores of networks that 0.3.0 restored, or that a survivor had joined.

## The count of lines

This change and [the rule for asking again](asking-again.md) were to make the product 1,000 lines shorter. With their fixes, they have made it **61 lines longer**. These are lines of Go outside tests, comments included:

```sh
git show --numstat --format= COMMITS -- '*.go' ':!*_test.go' | awk '{a+=$1; d+=$2} END {print a, d, a-d}'
```

| Part | Commits | Added | Deleted | Net |
|---|---|--:|--:|--:|
| Asking: the replacement | `ee5d55e3` | 1,363 | 1,629 | -266 |
| Its fixes, and the cost of a look | `e910acf6 5f567c8e 79405258 60bd89b5 73879afd 28ca6a3b be8f9748 71ee0ab9 0db47d00 736c0fcc` | 344 | 195 | +149 |
| What it had left behind | `467365b2` | 13 | 25 | -12 |
| Salvage: the replacement | `ad9693ab` | 1,484 | 1,411 | +73 |
| Its fixes | `205167be 0a2b9dde 458dcb2d 1358764f c4a7db25 f7685e1c` | 212 | 92 | +120 |
| What was written twice | `28eb46f6` | 48 | 51 | -3 |
| All | | 3,464 | 3,403 | +61 |

Later features in the same files are left out: the rule `extreme`, rates, judging without the lock, backups by pieces, an upgrade's copies and kept answers.

I expected some hundred lines of leftovers, and found two fields. The search was a reading of both parts, `deadcode`, a list of the fields that are never read or never set,
a comparison of syntax trees, and `git blame` for what remains of the commits that had patched the old mechanisms. No wire message is unused. Rival branches come from a cheating primary, and owe nothing to survivors.

What looks left over is in use:

| Lines | Functions | Without them |
|--:|---|---|
| 86 | `doubts`, `bearsOut`, `dateBackupCommand`, `keptEra`, `readKeptEra`, `KnownEra` | A network that 0.3.0 restored obeys lost horizons, and passes for the lost one |
| 80 | `Reissue`, `EnterEra`, `withdrawer.lost`, `isHome`, `GaveOutAgain`, `BackupLacks` | A captured node can bring in a lost network's signed horizons, actions and revocations |
| 53 | `saveLoose`, `salvageFile`, `Loose`, `ScannerOf`, `entering` | A survivor that 0.4.0 let in loses readings at the upgrade, or keeps the lost plan |
| 36 | `graverDanger`, `lastAskLike`, `judgedBy`, `rulebook.asOf` | The alarms of earlier releases replay otherwise, and their open ones cannot end |
| 22 | The monitor's `read`, `appendWindow` and `neighbour` | `evidence.heard` could serve, but would allocate and sort for every calm subregion each second. That was not tried |

All of that is 277 lines, so giving up the old stores would not reach 1,000 either. The estimate was wrong about the replacements: the rule for asking has 689 lines, where its prototype had 118.

## What was given up

- In a network that 0.3.0 restored, a survivor that was let in then, and still has the lost network's horizons, is no longer cured of them. They are [not obeyed](bugs/lost-horizon-obeyed-again.md), and its subregion can be `unavailable` until it is wiped: `TestKnownIssueASurvivorThat030LetInWithALostHorizonStaysUnavailable`.
- A radio no longer tells a copy that 0.3.0 restored from the real network. The copy's storage node could push the real one off the air. It could give no receipt, since the real control processes refuse it: `TestKnownIssueARadioTakesANodeOfACopyThat030Restored`.
- A restore by 0.2.0 left no trace, so nothing can refuse `complete` after it: `TestKnownIssueAWindowThatARestoreBy020HasLostIsComplete`.
- A copy that was restored without `--practice` is refused only by networks that are older than it. One that is restored later cannot tell it from a lost network, and takes its readings, though not over any that it has.

## Figures

`levee bench history --days 3 --subregions 3` made the store. Each figure is one run, on four shared cores and loopback links.

| Step | Time |
|---|--:|
| `salvage` of one node: 5.2 million readings, a file of 26 MB | 1.6 s |
| `import` when the backup has nearly all of them | 4.6 s |
| `import` when it has none | 40 s |

During the last, `levee query` took 19 ms at the median and 136 ms at most. Three windows of five hours then had the same 540,000 rows as before.
