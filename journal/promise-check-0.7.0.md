# Holding 0.7.0 against its promises in a deep flood

This round rewrote much of the way from a sensor to an answer. A model that wrote none of that code listed what each change could break, and played [the recorder's](../tools/recorder/README.md) drills on real processes.
**It found no lost reading, wrong row, wrong label or missed flood.** Seven of 33 runs failed for other reasons, which are [below](#the-seven-failures).

## What each change could break

P470 to P485 are new in [the list](../tools/recorder/promises.md#added-by-the-manual-of-070). So are the drills in bold.

| Change | Promises at stake | Drills |
|---|---|---|
| Wait notes, shared batches, forwarding off the lock | P1, P4, P30, P39, P476 to P478 | **deep-storage**, **deep-control**, leader-faults, mixed |
| Danger from running tallies | P46 to P48, P53, P56, P107, P479 | merges, two-crests, unseen-floods, edited-rules, the deep ones |
| Streams by shared sheets | P42 to P45, P280 to P283, P472, P480 | **deep-polling**, resume, resume-blind, shards |
| Answers from shared blocks, and gzip | P2, P10, P20, P470 | deep-control, deep-storage |
| Latest readings and series from summaries | P21, P260 to P263, P471 | worst, deep-control, deep-storage |
| Local lists and actions, and new quorums | P57, P62, P119, P141, P290 to P292, P365, P473, P482 | **far-revocation**, thief, quorums, revoked, turns, tallies, hubs, slow-shard, settings-in-place |
| Tickets, and kept answers on fewer shards | P270 to P274, P474, P475 | deep-polling, decisions |
| Sealed backups | P78, P483 | backup, daily-backups, operator |

The deep drills have three shards of three subregions, with 130 sensors each, on a cellular backhaul. From 40 s on, 95% of all pressures alarm.
Beside the usual clients, one asks for a fixed window in some format, as a series or as the latest readings, between two plain queries. Where those two agree, it must agree with them. All of these replies are also held against the truth.

## What was run

All of it ran on five cores of a busy machine. It made 402 faults, and recorded 168,535 answers, 239,935 stream labels, 2,375 confirmed actions, 1,639 proofs and 4,666 webhook posts.

| Commit | Seed | At once | Passed | Failed |
|---|--:|--:|---|---|
| ecc540d1 | 7 | 10 | hubs, worst, thief, decisions, mixed | slow-shard, settings-in-place, deep-control, deep-storage, resume |
| 8afb6e37 | 7 | Up to 7 | slow-shard, settings-in-place, resume, quorums, backup, turns, tallies, two-crests, revoked, merges, resume-blind, unseen-floods, operator, edited-rules | deep-polling, far-revocation |
| 23d07901 | 8 | 6 | deep-control, deep-storage, deep-polling, far-revocation | |
| 6fafa6c2 | 8 | Up to 6 | leader-faults, shards, daily-backups | |

The four runs of `deep-control` and `deep-storage` compared 1,264 parts in another format, 3,921 steps and 109 lists of latest readings with the plain query. None differed.

## The seven failures

Each of these drills was played once more, after the change that its row names. No existing drill or rule was changed.

| Drill | Breach | Cause, and what changed |
|---|---|---|
| settings-in-place, deep-control, deep-storage | P18: 6, 1 and 4 queries were refused for overload | Probably starvation, since ten drills shared five cores, and the recorder asks for a core each. With fewer at once, and on later commits, there was none |
| slow-shard | P18 and P290: 23 queries that needed the slowed shard had no reply in 4 s | Probably the same. With fewer at once it passed, as did 0.6.0 beside it. 0.6.0 was not tried while starved |
| resume | P281: the manual's reader printed nothing | The recorder was run from a copy that lacked `examples/follow.py` |
| deep-polling | P282 and P283: `missed`, and repeats, after an outage and lost disks | The new drill did not say `may-miss`, as every drill with those faults must. The rules that each `missed` has a cause, and that each reading is sent or covered, held in both runs |
| far-revocation | The judge missed a doctored record | The new drill filed a rule under P141, from which a doctor inferred that its own rule had applied. It is now under P482 |

One lead is left from `slow-shard`. A call to another shard may take its patience and three of the round trips *that the shard reports*. A starved shard may report long ones, and then hold up a wide query for seconds instead of costing only its own parts.
That is from reading `askShard`, and was not measured. It has no reproduction, so it is not among the known issues.

## By hand

- **Large answers, at 23d07901.** Two shards had three hours of history. Three clients asked with gzip for overlapping windows in all three formats, while one replica was killed and another wiped.
  The 534 answers had 9.5 million rows, and up to 262,160 in one. All came compressed, Python's zlib read them, and every part that was not `unavailable` equalled one plain answer. So did 6,160 steps of series.
- **Tickets, at 8afb6e37.** One was taken by a far shard, and its file verified. One that was cut short, or given with `keep`, got 400 and a clear reason.
- **Sealed backups.** A backup does not have the operator's token in the clear. A restore without the key is refused and leaves nothing behind. A key in lower case, with a byte order mark and CRLF, opens it. `salvage` needs none.
- **Lists of sensors in a form.** CRLF and a byte order mark are read. A heading, quotes, UTF-16 or a comma after the last line get 400, which names the item. For an empty file, curl sends no `sensors` at all, so the answer has every sensor.

## Not checked

- Of the 135 drills, 109 were not played. Among them are those for clocks, captured nodes, growth, upgrades, exports, sealing and long outages.
- No deep flood lasted over seven minutes, so none reached the age at which a flood is dearest. None had a captured node, or a process that was short of CPU on purpose.
- The drills make receipts late, but do not count the wait notes that follow.
- Commits after 6fafa6c2 were not played.
