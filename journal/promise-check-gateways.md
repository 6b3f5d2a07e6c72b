# Checking gateways, standbys, cells and districts

Whoever made this check wrote none of the code. The promises were taken from the design's rules and from [gateways](../docs/gateways.md), [alarms](../docs/alarms.md), [districts](../docs/districts.md) and [faults](../docs/faults.md#a-shard-loses-its-replicas), and have their numbers in [the recorder's list](../tools/recorder/promises.md).

Each drill ran real processes: four shards of three subregions with 40 sensors each, eight replicas, four standbys and four gateways, in a flood. Every replica and gateway had queries, lists and streams, and each reply was held against the truth log. The machine was shared and often short of CPU, so this says little about times.

## What was checked

| Promise | Drill | Faults |
|---|---|---|
| An answer, overview or stream through a gateway is never wrongly `complete`, and lacks no stored row (P1 to P5, P42, P560, P622) | `gateway-faults` | A gateway is paused, killed or 100 s slow while a storage node dies. A replica is paused or cut, and a site paused or killed, while a node hangs |
| A gateway that missed a growth or a revocation serves neither stale (P561, P621) | `gateway-misses-growth` | It is paused through both, and wakes to queries about everywhere |
| With no gateway a flood alarms, is posted and can be acknowledged (P620) | `no-gateway` | All four are killed before the flood |
| A standby answers, alarms and posts. Its acknowledgements, notes, kept answers and revocations outlast its shift (P580, P581) | `standby-own-disks`, `standby-lost-disks` | Two shards are lost, and come back with their own disks, old ones and empty ones |
| The same, a second time | `standby-second-shift` | It misses a revocation, relieves replicas that hang, is restarted, sleeps, and wakes again |
| The same, through upkeep (P77, P78, P230) | `standby-upkeep`, `standby-alone`, `standby-backup` | An upgrade, a move of its machine, the replacement of both control machines, and a backup with its restore, each while it is awake |
| A district's token changes nothing elsewhere, and an expired one gets nothing. A flood that changes hands asks again (P53, P540, P541) | `redrawn-districts` | A redrawing with a replica and a gateway paused, and a removal. Each change is tried at all 16 servers |
| An acknowledgement covers only the cells that were shown, at their steps (P54) | Every drill | A new rule, with a doctored record that it must notice |
| An upgrade loses no reading, and alarms stay open with their ids and acknowledgements (P523, P530) | `upgrade-wide` | `levee upgrade` from the released 0.6.0 on six machines |

One simulation of 36 minutes covered what a drill is too short for. Two shards were without replicas and standby for 20 minutes, in which three floods came and went. Each got a late alarm, also the two that were older than the ten minutes that a standby reads first. None of 17,243 answers broke a promise.

## What broke

The first runs were on `cb7c1fed`. Each fix has a test that fails without it.

| Fault | Cause | Fix |
|---|---|---|
| **In a restored network, a standby that went back to sleep made its shard's whole past `unavailable` for good, and confirmed acknowledgements were withdrawn.** It also woke again | It emptied its store but for the owner's mark. A claimed store with no era is a backup's, so it recorded that the backup had held nothing | It keeps the era |
| **A shard on its standby was left out of every backup** | The client worked out the standby's shard as if it were a replica, and refused its store | It counts standbys by shard |
| One dead replica could make a backup unsure of every far shard | A process no longer watches far shards, and took the twin that it had never asked for one with a new disk | A backup asks that twin |
| The first acknowledgement at a standby that had just woken took 5 s and got 503, in each of three runs | It pushes only to nodes that it leads. They fetched the record instead, and gave no word | It pushes until a holder answers. That took 3.3 s |

No drill had combined a restore with a standby, and no test had taken a backup from one. The first fault showed only once the second was fixed, and only because the drill then waited for the standby to sleep.

Two lesser finds are [known issues](../docs/known-issues.md). An alarm whose clear is withdrawn can stand beside a second of its block, and the fault `cut` does nothing to a real gateway.

Wrong guesses:

- One more push seemed enough for the acknowledgement, since it then took 1.1 s. The next run took 5 s again.
- Two open dangers side by side in one district looked like a broken block. A cut is never taken away, which the manual now says.
- A note came and went in one server's lists. It was not yet confirmed, and the lists came from different replicas.

## Two leads

**A backup that names every subregion** has two causes. One was the third fault above. The other is right: while both replicas of any shard are out, they may have confirmed a revision that nobody else has. The runbook now says so. Which of the two was seen on 42 machines is not known.

**`levee campaign --breaks --seed 3034`** failed on `cb7c1fed`, with a node that reached no sensor at the moment of the final check. Its subregion has six sensors that hardly move, and the node says so after 2.5 s without one. The same scenario passed with the check 5 s or 20 s later, and passes on `c20a64a0`, where nothing was changed for it. So it is probably a fade of the radio, which [the manual allows](../docs/storage.md#noticing-a-cut). That is not proven: seven runs with no faults had no such moment.

## The last runs

On `af535a5a`, with all four fixes, these broke no promise: `gateway-faults`, `no-gateway`, `gateway-misses-growth`, `standby-lost-disks`, `standby-second-shift`, `standby-backup`, `standby-alone`, `redrawn-districts` and `upgrade-wide`.
The last still counts as failed, since the rules missed a doctored record. Its hidden gaps were from before the sensors' first readings, of which the truth has nothing.

Twenty-five older drills ran on `c20a64a0` or just after it, most at idle priority. Eighteen passed as they were. `quorums` needed a rule for an alarm with two ids, and `thief` showed one of the known issues.
Five failed while the machine's load was about 300, and are not cleared by that alone:

| Drill | What broke |
|---|---|
| `deep-control`, `operator`, `edited-rules` | Four queries timed out, a rekey was not confirmed in time, and a replica was unready once |
| `unseen-floods` | `--watch` had not gone on by the end |
| `resume` | Streams said `missed` where the drill allows none, and repeated old rows. The rules for a whole reader found no reading that was neither sent nor in `missed`. It passed on `af535a5a` at normal priority. The other four were not run again |

## What was not checked

- The other hundred or so drills, on this code.
- Any size beyond eight small shards, a backhaul, or a flood more than a few minutes old.
- A gateway that is cut off, from all shards or from some. Gateways were only killed, paused and given wrong clocks.
- A district's own rules and webhook, breaks, `site=` in a list of machines, and maps. These have only their own tests.
- A growth or a rekey while a standby is awake, and a backup from a standby that has yet to read a long history.
- Whether the report names the seconds before a standby wakes.
