# An independent check of the relayed link

The [link](relayed-link.md) between storage and control was replaced whole, and the drills of the [second judge](second-judge.md) predated it. A model that had written none of Levee listed the promises
from the requirements and `docs/`, wrote the new rules and drills, and read the control center only after that.

## What is promised, and what holds it

The second judge's table still stands. These are new, or stricter.

| Promise | From | Held to |
|---|---|---|
| A query rests on a probe sent after it arrived, also through a leader | `promises.md` | A reading that was acknowledged before the query is a row in every part that is not `unavailable`, even if it is newer than the watermark |
| A cut of the backhaul has no grace, in either direction, for one node or a run | `backhaul.md` | `unavailable` from the first query. `--from backup` has lost its 3 s |
| Confirmed means on two disks, also with storage out | `backhaul.md`, `revisions.md` | Notes, acknowledgements, retirements and revocations are in every list that does not say it may be short. Only a replica that was cut off at the time is excused |
| A token holds from when it is added until it is revoked | `revisions.md` | No 401 before, and no reply after |
| Every reading is judged, however late | `danger.md` | Each past minute of plain danger has an alarm for that subregion and time |
| After a repair, all three holders have the log | `faults.md` | `copies` ends at 3 |

No request says who leads a node. Only the leader audits, so the recorder watches whose count of inquiries grows, and a drill can name `leader:2`.

Not judged: the webhook, alarms about processes and silence, that a cut node gives no receipts, how soon a subregion returns, real NAT and changes of address, and captured nodes during a change of leader, beyond the two in `attacks`.

## What the first runs found

At `9a103f5` the seven old drills passed. No drill, old or new, had a wrong `complete`, a forged row, a lost reading or a dead node that passed for a live one. The faults were all at a control process that had just come back.

| Fault | Cause | Fix |
|---|---|---|
| A replica that was wiped while cut off gave an empty operator log, and no danger alarm, as the whole truth | It counts as caught up once it has given its nodes up, and lists had no way to say so | It names in `unreachable` each subregion of which it has heard from no holder and no replica. A 503 would also hide its own alarm that it is cut off |
| A replica that started with storage out showed a witnessed reading as `pending` 15 s behind the watermark, and not as a gap | Its date is late until its clock has been checked, and the watermark goes by the wall clock | A slot is overdue by the later of the two |
| A request that lay at a paused replica was answered for a token that had been revoked meanwhile | The token was judged before the wait for the clock, during which the revocation arrived | It is judged again after that wait. A replica that has still not heard goes by what it knew, as `revisions.md` says |

## Where the check was wrong

- **Late alarms.** Four drills had an ordinary alarm for readings that were 61 to 105 s late, where `danger.md` promised a late one after a minute. The rule's present window of two minutes still held them, and
  [an alarm speaks for that window](late-danger.md). The page was corrected, and the rule now allows two minutes where it allowed 75 s. Those drills were left as they were. The drill `late` was added, whose floods only a late alarm can cover.
- **Copies.** In `attacks`, the primary that rewrites its log stays captured and claims only its second history, so `copies` is rightly 2. The rule now expects no copy of a captured primary.
- **Ports.** In one run of `site`, a control process could not start again, since its port was in use after two minutes. The kernel had chosen it, so any connection could take it. Drills now use ports below that range.

## Can the drills see a stale reply?

A planted bug let a follower answer without waiting for the nodes that it follows. In `leaders` it broke the new rule about acknowledged readings 11 times in 30,802 checks, and no other rule.
The watermark had excused those readings, so the earlier judge would have passed it.

## Runs

`go run ./tools/audit` runs every drill side by side, in 6 minutes and 20 s. The machine had 32 cores, and a load average of 40 to 190. Refused requests are not judged,
and those include the `unavailable` answers that a replica which reaches nobody gives with a 503.

| Commit | Faults | Answers | Labels of streams | Checks that a dead node shows | … of readings newer than the watermark | Broken |
|---|--:|--:|--:|--:|--:|---|
| `cfee222` | 172 | 110,947 | 44,683 | 54,725 | 972,691 | Only the rule about copies, above |
| `04eeebe`, with the rule about copies and the ports corrected | 172 | 137,976 | 44,034 | 62,244 | 1,029,857 | None |
| The same, only `relayed`, which was written afterwards | 10 | 6,065 | 1,775 | 403 | 26,124 | None |
| `37f517c`, all 17 drills, run once, at a load average of about 20 | 182 | 141,674 | 45,519 | 66,856 | 1,196,499 | None |

The rule on late alarms was [tightened](replaced-tests.md#the-relayed-link) during that last run, and held in 8,009 checks on a copy of its records. For `operator` and `shards` that copy lacked the truth
from after their restore, so their later readings looked invented, and only the first verdict on those two counts.

## A confirmed enrolment that no process in reach knows

Campaign seed 1314119 breaks "every missing reading is a gap", also at `37f517c`. A trace of orders, disks and answers showed why. Sensor 121 had been retired, and was enrolled while control 0 was down and storage 0 and 1 were cut off.
The order was confirmed on control 1 and storage 2. Both were out when control 0 answered from storage 0 and 1, so it still excused the sensor. Each part did count it in `retired`.

The label was `gaps-explained` only because of other gaps. This smaller case, with 3 subregions of 75 sensors, shows that:

```yaml
faults:
- {what: retire, who: sensor 121, at: 52.9s, order_only: true}
- {what: kill, who: sensor 121, at: 53s, for: 5m}
- {what: kill, who: control 0, at: 2m0s, for: 15s}
- {what: cut, who: storage 0-1, from: backhaul, at: 2m5s, for: 10s}
- {what: enroll, who: sensor 121, at: 2m10s, order_only: true}
- {what: kill, who: control 1, at: 2m13s, for: 2m}
- {what: kill, who: storage 2, at: 2m13s, for: 2m}
```

| Case | Subregion 1's label for the sensor's next slot, from 3m10s to 3m50s |
|---|---|
| As above | **`complete`**, with `retired: 1`. After the repairs it is `gaps-explained` |
| Only the primary is cut off | `gaps-explained` |
| Storage 2 stays up | `gaps-explained` |

That is beyond the promises twice over: a primary and a backup fail together, and so do both control processes. Within them, the order reaches the primary or both backups, and an answer needs the primary and one backup.
That argument leaves out a holder that is up but too slow for the confirmation's deadline, which was not tried. The case does go against the rule that losing evidence only moves an answer away from `complete`.
It is fixed by [a quorum](enrolment-quorum.md).
