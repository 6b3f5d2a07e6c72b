# A second judge, and a search for losses

The [last independent check](final-check.md) threw its recorder away, and its random faults found nothing, while two directed ones found losses.
So this one has both halves, and its recorder stays: `tools/audit`. A model that had written none of Levee did both.

## The recorder

It was written from the requirements and `docs/`, after its author had read the control center's code but before reading the checker's. It imports
only Go's library, not even `api`, so a wrong JSON name or a wrong `Answer.Apply` cannot hide. It gives the faults itself, and so knows their times without the truth files.

| Promise | Held to |
|---|---|
| 1 | One label, the worst of the parts'. A `complete` part, series step or stream label lacks no produced reading, stored or not |
| 2 | Each row has the sensor, time, value, subregion and `km` of a produced reading |
| 3 | What is missing is a gap where it was taken, with a known cause and a true band. So is a slot that a dead sensor never took |
| 4 | An acknowledged reading is a row in every part that is not `unavailable`. A node that is down is `unavailable` from the first query, or after 3 s and two round trips for a partial cut |
| 5 | The watermark is at most `lag` old, not in the future, and after every gap |
| Orders | A retirement excuses only later slots, and only where `retired` counts it. A revoked sensor stays out, and what it had logged stays |
| Streams | `gone` takes only what stood. No label rests on a probe from before the connection |
| Restoring | All that was acknowledged before the backup began is there, and later slots are rows or gaps |
| Other forms | CSV, proofs and `levee query`, which reads Arrow and fails over, are held to all of the above. Each proof verifies with the secret key |
| `pending`, expiry | An entry was taken, in that band, after the watermark. No window within the retention is called expired |
| Alarms | A danger's peak was taken. A subregion well past the default rules has a danger alarm. Danger and misbehaviour, once listed, are listed at the end |
| Tokens | A revoked one is refused everywhere once the command has returned |
| Others | The answer fits the query and its filters; nobody honest is `withheld` or proven; notes stay in the log; every subregion ends available |

Not judged: the webhook, alarms about processes and silence, `copies`, and speed. Radios sleep in every drill, as they do by default.

### Runs

The first run, of four drills at `d82f634`, broke nothing in 30,133 answers and 9,551 labels of streams. So did `shards` at `a60fc1e`, in 9,146 and 2,858.

At `ed75aef` five drills passed and `moves` failed, by [the judge's own mistake](replaced-tests.md#as-strict-or-stricter). With proofs added, three of seven failed on one fault of the system,
which the [third search](third-search.md) lists with the ten that reading found. After that fix all seven passed each time: at `c12bcc3`, at `5f8aa09`, and in the three runs below.
No drill was changed, and no run repeated at one commit. The machine's load average was 50 to 90 on 32 cores in the first two of those, and 17 to 25 in the last.

| Commit | Commands | Answers | … proofs | Labels of streams | Requests refused or failed | Checks | … that a dead node shows | Broken | Doctored answers missed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `46beffd` | 153 | 60,459 | 1,420 | 17,885 | 4,996 | 19.7 million | 2,301 | 0 | 0 of 43,038 |
| `8c79c8e` | 153 | 61,467 | 1,420 | 18,001 | 4,686 | 20.8 million | 2,371 | 0 | 0 of 43,864 |
| `5242ab6` | 153 | 61,597 | 1,419 | 17,918 | 4,886 | 20.6 million | 2,515 | 0 | 0 of 43,394 |

Clients do not fail over, so a request to a control process that is dead, starting or being restored counts as failed.

## Directed search

Random faults again found nothing. Reading the code found three faults. Each has a test that failed before its fix.

| Fault | How it comes about | Fix |
|---|---|---|
| A captured primary alone loses an acknowledged reading | It lets a chain end, and waits for the horizon that seals it; it can choose that moment by when it proves its segment. Just before, it has a backup confirm a rival of the last batch. Backups refused rivals *below* the tip, but not *at* it. The horizon then deletes the rival unread. With a two-version sensor, `complete` would be wrong | A share only for a batch above every other branch (`8a35557`). An existing test had asserted the hole |
| Revoking drops acknowledged readings | The order checked that one holder of the sensor's *home* log could be read. What it had logged next door, behind a cut, was ignored for good | Refused while a primary in reach and one of its backups are unread (`62afe8f`) |
| Revoking a low-numbered sensor makes a sound store "damaged" | Its mark was in table `V`, which is also `U` + moisture. Sensor 1's key sorts among subregion 0's summaries at period 65,536, or day 23, and a query across that day stops the process. Found by reading; the test shows only the shared table | A table of its own (`62afe8f`) |

Read, and found sound: deltas and reordering of datagram replies; the moving watermark; news that overtakes a stream's answer; filters and series over sealed
spans; the order of entries and horizons at an empty replica; pins with a cut-off backup; the length of a `BatchID`.

Two doubts remain. Neither was reproduced, and each takes a captured primary that can fill a backup's link, which the [limits](../docs/promises.md#limits) count as that backup's failure.

- The backup's copy goes ahead of its shares, but on another connection. If it is held up, or the replica restarts, and the backup then counts as down, a second version stays hidden.
- Expiry, unlike sealing, does not wait for every holder. A backup that is kept over 10 s behind could confirm a rival that a horizon on its way deletes.
  Waiting would let one lying backup fill the disks.

## Two failures that had gone away by themselves

Campaign seed 77 failed twice on unfinished trees, and passed after a rebase. A pass proves nothing, so those trees were built again.

- **A slot from before a retirement was neither row nor gap.** A replica restarted with its clock unchecked and 20 s late, and took the order by that time. `b6a2fbe`
  had fixed this a moment later, with a test. 100 seeds of that scenario pass.
- **A receipt with no backup's copy.** The backup had synced and confirmed, found older damage in its store 0.1 s later, and set the store aside before the receipt went on the air.
  That is one failure, and nothing was lost. The campaign now dates that loss by when the store is set aside (`44f4220`).

## What the campaign then showed

400 seeds from 900001 at `0fcf9c3`, with the narrower exceptions: four failed. Three are slow recovery on narrow backhauls (900172, 900239, 900302).

In 900324 a replica took a revocation 8 ms after it had been rekeyed, and so could tell nobody for 70 s. Its twin went on showing the sensor's readings. On its return the first
replica called a part `complete` without one of them, with the sensor in `retired`, until the twin's positions reached it. The reading was taken after the order, so the
requirements allow that; the docs had promised that no row is ever taken back, and were corrected. Holding a revocation back until it has spread would not help after a restart, where
"never spread" looks like "empty disk". The checker is left strict, so this seed still fails.

## Streams at a starved process

With 2,000 streams of 20 queries, and the control process stopped for 95 of every 100 ms, the oldest of 93,968 labels was 0.42 s old on arrival, and no stream broke.

## A drill that did not finish

The drills were repeated at 7158943, after a change to relayed alarms, with the test suite running on the machine's other cores. They judged 57,496 answers and 18,026 stream labels, and no promise was broken.
But `shards` stopped at its backup, which exited with 3: subregion 3 was `unavailable`, 30 s after both control processes of the next shard had been wiped. The restore and what follows it were not run.
The drill's files are deleted at its end, so the reason is not known. It may be a moment's trouble on the lossy backhaul, or a recovery that had stuck. It was not run again then: see [lost segments](lost-segments.md).
