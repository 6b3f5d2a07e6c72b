# The checker

## The problem

A wrong `complete` looks exactly like a right one, so only a comparison with the truth can find it. The same checker had to run inside
the simulation for hours of virtual time, and over recordings of the real cluster with hundreds of millions of rows. It was written
from the design and interface documents, without reading the storage, ledger, control, alarm or detection code.

## Decisions

**Check more than the promise says.** Promise 1 covers only readings that were acknowledged and twice witnessed. In storm those were
all delivered anyway, so that check alone would pass a control center that labelled everything `complete`. The checker also demands
that every reading that was *taken* is a row or a gap, and that a healthy `complete` part expects exactly as many readings as were
taken. The price is a list of exceptions (retired sensors, spares, captured sensors), each with a test on either side of it.

**One pass in order of time, with truth forgotten after the longest window.** The simulation and `levee check` share one `Checker`.
Readings are kept in columns by subregion and kind, and each part is a scan of values and a merge with its rows. No other layout was
built, since this one was fast enough. On a shared 32-core machine:

| Run | Answers | Rows | Recording | Check |
|---|---|---|---|---|
| `peak`, 200 subregions, 12 minutes at 300/s | 223,050 | 258 million | 336 MB, and 422 MB of truth | 73 to 82 s, 190 s of CPU, 446 MB |
| `outage`, 40 subregions, 4 minutes at 3,000/s | 722,675 | 34 million | 66 MB | 45 to 52 s, 40 s of CPU |

In the first, decoding takes 39% of the CPU, the rules 30% and the garbage collector 24%.

**Record decoded answers as gob under zstd.** Successive answers repeat each other's rows, so a row costs 1.3 to 1.9 bytes with all
the rest included. Gob turns a pointer to zero into nil, which would change a band edge or a bound of 0, so those travel as text.

**Time to surface comes from answers.** Taking it from the truth (when did the digest reach storage?) would leave out the audit and the
query path. A watcher asks four times a second instead. That is a floor of 125 ms in the median and 250 ms at p99, and most of the
measured 0.42 s in `peak`. Readings of the last 50 s are left out whether shown or not, since leaving out only the unseen ones would
drop exactly the slow ones.

**Truth that could accuse is written at once.** A killed sensors process would otherwise lose its last `produced` lines, and their
rows would look forged. Receipts and witness records wait up to 250 ms, since losing one only makes the checker ask for less.

## Where the checker was wrong

Each of these was changed after a run had failed or a figure had missed.

| What the run showed | Cause | Change |
|---|---|---|
| 2,137 parts not `unavailable` after a restart | The supervisor rounded a fault's time up and its repair's down, so the repair came 1 ms before the kill and the fault never ended. | Both are rounded down. The checker's comparisons were strict already. |
| 74,704 stored readings missing under `collude` | The truth gave the captured backups their primary's subregion, so they looked honest. | The truth was fixed; the rule is unchanged. |
| 7.4% needless gaps in the same run | A receipt was taken as proof of delivery, even from a primary that hid the reading. | Such a receipt does not count. The share fell to 0. |
| 1,928 slots of dead sensors not listed | Sensor 409 died in subregion 2, drifted, and came back in 3. Its later slots rightly moved with it. | A slot is still owed where the sensor died, unless it has since been heard elsewhere. |
| 794 forged rows when checking a running cluster | The truth was read to its end before the answers were. | Every file is read up to its size at the start, truth last. |
| Records missing from one control replica | A replica that is cut off cannot receive or pass on a record. | The 15 s do not run then. The first version of this excuse held everywhere if two neighbouring nodes were captured anywhere; it is now by subregion, and a process may never forget what it showed itself. |
| Queries "elsewhere" had a p99 of 94 ms in `peak` | Those over subregions 7 and 9 ask starved node 8 as their backup. | They count as asking the starved node, as the design says that they do. Elsewhere became 56 ms. |

## Where the checker was too kind

Directed tests found six faults at `7cfea8b` that thousands of campaign seeds had passed. To tell which the checker had excused and which
it had never been shown, a copy of that commit got `levee sim --record`, the end of each attack in its truth log, a control clock that can be
set wrong, and two mistyped queries. Its logic was not touched. Both checkers then judged the same runs. Fault 3 ran on real processes, with the released binary.

| Fault | Run | Old checker | New checker |
|---|---|---|---|
| 1. A primary signs two histories and is wiped; other disks are replaced one at a time | 4 subregions of 60, 20 minutes, 12 seeds | 0 in every seed | 954, 414, 103 and 293 breaches of survival in seeds 4, 8, 9 and 11 |
| 2. A control clock 3 h behind hides readings | 3 subregions of 60, 6 minutes | 5,887 | 5,887 |
| 2. One 5 h behind deletes them | 3 of 30, 6 h 8 min, retention 20 minutes | 2,101 | 2,101 |
| 3. A torn manifest | `calm`, 3 subregions, 250 s | 12,954, with 3 honest nodes proven | 12,954 |
| 4. Retiring stranded sensors | `calm`, 4 subregions, 9 minutes | 0 | 3,389 slots neither row nor gap; 3,974 excused without a trace |
| 5. A silent sensor walks two subregions | `calm`, 5 subregions, 20 minutes | 58 wrong counts, no missing reading | The same, and 39 times the 80.4 kPa that is neither row nor gap |
| 6. A year before the start; bounds between two tenths | `calm`, 3 subregions, 2 minutes | 0 | 5 |

So faults 2 and 3 were never drawn, and the rules were enough. Faults 1, 4 and 5 were excused, because the exceptions had been copied from
the documented limits instead of being derived from the promises. Fault 6 had neither a query nor a rule. The variant of fault 2 with a fast
clock and a lying sensor was not run on the old code; its rule has a planted case in `promises_test.go`, as each of the others does.

| Was excused | Now |
|---|---|
| Any loss, once a primary had ever been captured and a backup had ever failed since | The two must overlap. A capture ends when the attack is over and the node is wiped; the truth log gained `until` for that. Ending it with the attack alone was rejected: the attacker still has the disk. |
| In the campaign, a reading on a rival branch, on two disks only, or on a node that had ever lost a disk | Every acknowledged reading is on every holder. Of 200 seeds, 2 failed this at once, before copies were fixed. |
| All of a retired sensor's silence | Only slots after the order, and none once it is heard. |
| Silence two subregions from the last report | Nothing. |
| Everything in an `unavailable` part | A clock that expires everything would pass, so long-acknowledged rows are owed there too once faults are a minute past. Not with several shards: a busy shard's part comes empty with no fault in the truth. |
| A cut for 10 s, and an outbound radio cut for ever | 3 s and two round trips. |

## Where it was too strict

- **Old campaign seed 10151** lost an acknowledgement. Subregion 0's three holders were wiped within 23 s of each other, and the only control
  process was rolled back to before the record. No copy was left, and the promises end at two failures at once. The checker now excuses just
  that: every holder's disk and a control disk. With one holder's disk intact it is still a breach.
- **Old seed 10066** was a real fault: an alarm showed an acknowledgement borrowed from another, and lost it when a partition healed. It passes
  since acknowledgements say what they cover. Both seeds were replayed from the scenarios that `7cfea8b` drew.
- **Two loads in one directory.** Each observes only its own stretch, and the checker took one's list for the other's loss of every alarm. An
  observation now names its stretch, and records are kept by stretch.
- **Wrong control clocks.** A process serves while it is up to 2 s off, and one that starts with a wrong clock and reaches no storage node
  cannot know. Both are excused only while the truth log has such a fault.

## Promises apart from figures

One type of 57 methods did both. It is now a `history` that passes no judgement, a `judge` and `figures`. The figures only read the other two.
A recorded simulation gives the same text as the run itself, which a test holds. Three definitions of p99 became `check.Quantile`.
