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

## Growth, settings, orders and late readings

Another model that had written none of Levee listed the promises again, and held them against what had changed since `5eafead`.

| Promise | Held to | Drills |
|---|---|---|
| Growth changes no past answer | A part of a fixed window that was `complete` has the same label and rows after the change, unless it is `unavailable` | `growth`, `growth-small`, `growth-attacks` |
| A window before a subregion began is not "nothing expected" | It is `unavailable`, and one that only begins before has `started`. No answer leaves out a subregion that has readings | The same |
| A longer retention brings nothing back, and a shorter one deletes no more than it says | Expiry goes by each retention for as long as it was in force | `settings` |
| A confirmed enrolment is known to every available answer | A dead sensor's slots are gaps where it last measured, even while other parts are `unavailable` | `orders` |
| What a revoked token hid is withdrawn | The log has `withdraw`, and the slots are gaps | `theft` |
| A stream sends late readings, or says what to query | Each acknowledged reading that its window has passed was a row, `late` or in `missed` | All; `streams`, `backlog` |
| An honest node is not accused | No alarm about a lost copy before a disk has been harmed | All |

The older rules cover the rest: convoys and deletion in `backlog`, `settings` and `sealing`, and shared probes in every drill. Reading those three changes found no fault.
On the program of `5eafead`, `orders` breaks its rule 560 times, with a wrong `complete` among them, and `theft` 7,727 times.

Not judged: withdrawn acknowledgements and clears, faults during growth on several machines, changes of the webhook or the stretches, and how fast a backlog drains.

### What was found

No drill had a wrong `complete`, a forged row, a lost reading or a missed flood. Each fault below is fixed. All but the lone replica's have a test in their package, and `growth-small` covers that one.

| Fault | Seen in | Cause | Fix |
|---|---|---|---|
| A stream never showed 13 readings, and said nothing | `streams` | They filled gaps behind the window while the feed's own stream from another shard was broken | The next label has `missed`, from the earliest such gap |
| The same for 4 readings, at a reader who joined while a shard was out | `settings` | The feed had vouched for them, but to earlier readers | `missed` covers that reader's first window |
| A `disk` alarm about a node that had lost nothing | `backlog`, in both runs | After an outage both replicas seal the same segment. One heard of the other's delivery before the node's older "I lack it" came | Only a claim from before the question counts. Two more runs had no such alarm |
| An honest proof failed to verify, 4 of 270 | `growth-small` | Its window ended after subregions that had yet to begin, and the verifier wanted their parts | Those are owed only from the watermark |
| The same, 18 of 294 | `settings` | The window had been deleted under a shorter retention | Such a proof is refused |
| A past `complete` became `gaps-explained` | By hand | `levee grow` was interrupted after signing, and given again after the first period | The first interruption waits until the change is published |
| `levee grow --replicas 1` ended with status 3 | `growth-small` | The lone replica reopened before it had replied | The command publishes again |
| A part's line in CSV lacked `started` | `growth` | | It has it |
| A process could pass over added spares' readings for good | Reading, and a unit test | It has an old disk and an old plan, its replica is dead, and the first two nodes to call had missed the growth too. It then read on for 20 s | It stops on learning of sensors that have begun |

Two of these leave something open.

- A command that is killed, or whose machine fails, between signing and publishing still dates growth in the past. Labels then move only away from `complete`. Closing it takes a first period that is set at publication.
- The misled process can still fetch a batch in the round trip or two before the revision reaches it. Closing that takes reading the logs again after the reopening. It was not tried on real processes.

### Where the new check was wrong

| Drill or rule | Mistake | Now |
|---|---|---|
| `backlog` | It left a wiped node 90 s to get its copies back. Its link was full throughout, at 26 of 32 KB/s, and it needs about 105 s | 150 s |
| `growth-attacks` | It ended with a `hide` node still captured. That refused a fetch, was named for it, and rightly stayed `unavailable` | The node is rekeyed, as in `attacks` |
| `growth`, `settings` | They put a comment on a repeated command, which logs nothing | The first command has it |
| Subregions of an answer | The rule wanted those that begin after the query, if the window ends later still | Only those that had taken a reading by the query |
| `orders`, the rule on excuses | Both passed the old program. Enrolling revives a simulated sensor, and a repeated enrolment moved the end of the excuse | The sensor is killed again, and the first enrolment counts |
| `theft` | Three earlier scripts did not split the network: a cut leaves the control processes' HTTP alone, and one process takes no change by itself | Two replicas are paused, and the other two then killed |

### The run after those corrections

All 25 drills ran once, side by side, in under 8 minutes. The program was that of `173c6c1`, and the judge that commit's with the correction about repeated enrolments.
The machine had 32 cores and little else to do. Two commands were refused, as their drills allow: an enrolment without its quorum, and fewer replicas while storage was out.

| Faults | Answers | … proofs | Labels of streams | Requests refused or failed | Checks that a dead node shows | Broken | Doctored answers missed |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 256 | 254,888 | 5,484 | 95,208 | 38,823 | 131,908 | 0 | 0 of 161,746 |

### The run after the last fixes

Another model ran `go run ./tools/audit` once at `acc98f5`, on 32 cores. All 25 drills passed, in under 8 minutes, and the judge missed no doctored answer. Two commands failed, which their drills allow.
That model also [read the corrections above](replaced-tests.md#the-last-tightenings-and-corrections).

| Commit | Faults | Answers | … proofs | Labels of streams | Requests refused or failed | Checks that a dead node shows | Broken promises |
|---|--:|--:|--:|--:|--:|--:|--:|
| `acc98f5` | 256 | 238,254 | 5,550 | 95,473 | 39,011 | 134,164 | 0 |
