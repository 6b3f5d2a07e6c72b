# Making the recorder strict again

## The problem

A model that read the journal found 37 checks that had been loosened, or that excused a fault of the product. The recorder's README named drills that were free to fail, so a new breach there looked expected, and `run.py` could never exit with 0.
Some promises had also been reworded to fit the code. This file has the recorder's share. The rest are in [the Go checker and the campaign](strict-checker.md), and in the benchmarks.

## A drill that must fail

| Option | Verdict |
|---|---|
| A list of drills that may fail | It was this that hid breaches |
| A drill names a promise | P27 has six rules, so a hidden reading would pass for a wrong date |
| A drill names a rule, and may give words of the breach | Chosen. Any other breach fails it, and so does the lack of that one |

Four drills name one rule each. `known-lone-replica` and `known-slow-boot` name two, since one wrong clock shows in two places, and both must break. A smaller leap, or no operator, would have left one rule, but only by hiding the other.

## What became of each check

| Check | Now |
|---|---|
| `contradict` could break P12 and P81, `jammed` P35, `narrow-site` P191, and `sparse-cut` anything. `shards` and `retention` had been listed too | No excuse. All six pass with seed 1. `sparse-cut` and `narrow-site` can meet open issues with other seeds, and then fail |
| The `known-*` drills could break anything | They name their rules |
| A rule with a time in it could fail on a starved machine | Such a run fails. The README asks for enough cores |
| `next-door` allowed P138 the `lag` too | It demands 5 minutes, and expects to break that. The later limit still binds |
| P4 passed over the fresh readings of any sensor that ever had an order, and over slots with two versions | Both are owed, and P16 no longer passes over such sensors. Two doctored records show P4's part |
| Drills that resume from every id accepted any `missed` | No id may get one. A stream that stays may get one only for the subregions of a fault, from no earlier than one window before it. A first try allowed only the `lag`, which was wrong: a reader who joins in an outage can lack a whole window |
| `resume-blind` accepted any | The same rule. All the past may be `missed` only for a shard with a new disk or no replica. A stream that always says it is a doctored record |
| Those drills went by the replica, and not the truth | The answer that they go by was already held to the truth where available. After the repair it must be available |
| Six `resume-*` drills were removed | Not brought back |
| A marked list claimed nothing | One with only `unreachable` owes the notes of the other subregions, and no mark may outlast the repair. A doctored record shows each. Its alarms are still not judged |
| An action had 15 s to reach other lists, and `tallies` owed one note 8 s late | A whole list owes all that was confirmed before it was asked for |
| `node-down` could outlast ten restarts, for any reason | It must give that reason. The time is P110's |
| Any expiry excused a gap in a further subregion | Only in a shard that has lost a control disk, which is a known issue. The excuses for a node that is out and for a narrow refill stay: nobody has then read where the sensor was |
| A list of the open alarms counted as an alarm's end | It does for P55, and not for P113 |
| P26 had no rule for "adds no gap" | No gap that may be in range is newer than `lag`. A doctored record shows it |
| P77's stores were watched in one plain move | Also in the eight interrupted ones of `moves`, for storage nodes |
| P63 counts from the reply if a replica was unreached, and a reading with no receipt may be a gap | Left. P123 demands that a shown row stays, and the truth has only the receipt to show that a reading was logged |
| A wrong control clock may shift a window by 2 s and a round trip | Left: P27's own exception |
| Refusals beside starved shards and with an unchecked clock; `/readyz` on one core | Left: P23, P125 and P41 demand them |
| `hide` may be `unavailable` after an outage of control | Left, with its three conditions. It is a known issue that not every break shows, so no drill can be made to expect it |
| A silence alarm may say "stopped" beside a jam | Left. The manual's test for that word is met, and the count is held to the truth |
| Promises that no rule checks | They still have none. The list names tests for most |

## The promises' words

| Promise | Outcome |
|---|---|
| P9, P26, P77 | The code kept them, and the manual says so again |
| P72 | The words had stayed, and [the bug is fixed](bugs/woken-replicas-proof-fails.md) |
| P50 | The list's words had stayed. The manual has its upper bounds again |
| P98 | [The `disk` alarm is mended, and two breaches are open](bugs/disk-alarms-excused-for-good.md) |
| P113 | [Open](bugs/orphaned-alarm-has-no-end.md) |
| P138 | [Open](bugs/silence-waits-for-the-lag-too.md) |

## Two faults of the recorder

`old-decisions` wanted status 0 from `levee verify` for a summary, which has 3. It now wants 3 for a summary and 0 for any other.
`operator` once broke P72. The recorder had named the restored directory before the restore wrote it, and a proof from the old network looked for its key there. A proof is now verified by the directory that was in use when it was asked for.
