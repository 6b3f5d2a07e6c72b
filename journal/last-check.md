# The last check of 0.7.0

A model that wrote none of the product played every one of [the recorder's](../tools/recorder/README.md) 165 drills, and the 103 scripts that reproduce earlier bugs, on `61c9461e`. Those scripts are not in this repository.

**It found no lost reading, wrong row, wrong `complete` or missed flood there.** 155 drills and 97 scripts passed at their first run. Every failure is below.
An earlier run, on `298ba622`, had found that an upgrade posted a standing flood as closed. That is fixed.

The drills had the seed 90119, and ran 26 to 40 at a time on 18 to 25 cores. They made 1,895 faults, and recorded 775,265 answers, 850,805 stream labels, 10,824 confirmed actions, 8,312 proofs and 9,443 webhook posts.
Six of them break a rule on purpose, for a known issue, and did so. `short-of-cpu` had three cores to itself. The upgrades began with the released 0.1.0, 0.2.0, 0.3.0 and 0.6.0.

## The bug that was fixed

In 0.6.0, a flood across a border was one alarm, which every shard that it touched posted. After the upgrade, the other shard found no such id among its own, and **posted it as `closed` while the flood stood**.
The owner posted `grew` 5 s later, so the last event was true, and no rule of the recorder broke. With a shard that starts later, `closed` would have been the last.
It showed only in reading the posts of a run that had failed for lack of CPU. `5234294c` has the fix. `upgrade-in-trouble` and `upgrade-wide` now have a rule for it. That rule broke on the code before the fix, in a similar drill that was not kept.

## New drills

| Drill | Tries |
|---|---|
| `former-root` | A restored backup changes a setting, and the root is then replaced. Seven of its commands and three former tokens get nothing, also once both control disks and a node's are older ones |
| `gauges-salvaged` | A backup from new control disks is read without its key. It has every confirmed post and shown row, and a new network takes its instruments |
| `gauges-imported` | Posts since a backup come back from one storage disk, and outlast the control disks |
| `gauge-rises` | Each step of a river asks, through kills and wipes, and a rise within a step does not |
| `drowned-unheard` | A drowning asks where the whole subregion is unheard already |
| `stalls-among-relays` | Storage wakes from pauses in a deep flood, among relays that spoil |
| `gathered-crowd` | Nodes die while a crowd's queries share their probes |
| `standby-fills` | A standby reads older history while it serves, and a node dies |

## The ten drills that failed

A later pass does not undo a failure. Each cause is from the failed run's own record.

| Drill | Broke | Cause | Since |
|---|---|---|---|
| `attacks` | P26, once | A reading was proven `withheld` while the query ran, so it was a gap at 4 s old. The gap and the label were true | Known issue, with a new test |
| `far-deaths` | P49 | Five deaths of 2 s raised "keeps failing", which speaks of ten. A death counts while the node is still taken for well, and its restart counts again. This had been put down to starvation, but the simulator shows it with none | Known issue, with a new test. A replay passed |
| `quorums` | P69, once | A disk was wiped 3 s after an alarm had opened on it. The new one posted `closed`, and the twin then `opened` and `closed`. The record also had an alarm that a new disk had dated from the network's start | Known issues. The second has a new test, and the first only that of its mechanism |
| `flapping` | P17 | No sensor was in range of node 10 from 374 to 406 s, by the seed's own walks. It was `unavailable` just then | Known issue |
| `sparse-cut` | P31 | Node 3 reached no sensor for about 5 s, with three in range. A fade is likely, but not proven. At that density 1.21% of healthy parts are `unavailable` in the simulator, and 1.18% in 0.6.0 | The same known issue |
| `slow-shard` | P290 | A quarter of the queries took over 229 ms, where 200 are allowed. The cores were then 2 to 5% idle, since I had put 40 drills on 25 | A replay with the same build and seed passed on ten cores, beside one other drill |
| `long-answers` | P210 | The drill. Its past had an outage across a border, which is now two alarms | It counts troubles, and passed with that seed |
| `gauges-imported` | P32 | The rule. Its margin of 2 s moved the lost network's last lists past the restore, so it owed an alarm that opened after the backup | Mended. The same record passes |
| `former-root` | A doctored record went unnoticed | The new drill ended before its flood owed an alarm | It waits longer, and passed |
| `drowned-unheard` | P17 | The new drill strands every sensor of a node, and had not told the judge that the node is then cut | It does, and passed |

A second model read the changes to `long-answers` and to P32's rule, and found them as strict as before. Nobody else has read the new drills.

`sparse-cut` with the seed 82, which had failed before, is the known issue too: no sensor is in range of node 0 from 81 to 126 s.

## The six scripts that failed

| Script | Result |
|---|---|
| A power cut in a deep flood | 627 of 3,687 alarming readings had not come out after 90 s, where 1% may stay in. Every level was right. [Known issue](roll-call.md#where-the-budget-goes) |
| A false silence behind a dead end node | **It passed in 0.6.0**, and now fails with one of its four seeds, as it does on `298ba622`. No word left the subregion for 73 s, and the alarm opened 0.4 s after the first came again. Sensors beyond a break are spared only until one further out is heard, so those still to be heard count at once. Known issue, with a new test |
| A site and a node are lost together | It fails as it always has, [on purpose](site-and-node.md) |
| Acknowledging a flood across shards; rules with a long window; an outage of 3,200 subregions in the webhook | These could not be set up, since they want one alarm for a flood, or five for one block. Copies that go by blocks passed, and a second model read those as being as strict |

The script of the surge passed twice on three cores of its own. It pauses both replicas of 40 flooded subregions for 15 s, with 0.073 of a core each. That was 1.2 and 1.1 times their need, for the settings `MARGIN=1.25` and `SHARE=0.075`. From 15 s after the pause, no part was `unavailable`.

## After the last fixes

Two changes of the product came after `61c9461e`: `f265acca` to the roll call, and `67bf4d9f` to the text of a calm answer's rows. `drowned-unheard` passed with the first, and the seed 90120.
On `56b96ce5`, which has both, **52 drills all passed**, with the seeds 90121 and 90122. Sixteen were chosen for outages, silences and answers, and the rest drawn from the shorter ones. They made 536 faults, and recorded 289,130 answers.

## Runs that show nothing

Before all this, some drills ran at idle priority while the machine had no CPU to spare, at loads of up to 2,800. `exports`, `unseen-floods`, `upgrade-in-trouble`, `former-root`, `gauge-rises` and `stalls-among-relays` failed there, as did the set-up of three scripts. Processes took over a minute to start, or queries timed out. All passed in the full run, but for `former-root` as above.
Two things from those runs are open, and the second is a known issue with no test. In `sparse-cut`, all five nodes were called down for 1.6 s, and I did not find why. And an alarm of 0.6.0 that had closed across a border is two after the upgrade, each with its own side's closing time. The webhook hears of the second id only as `closed`, and `upgrade-in-trouble` fails if it meets one.

## What was not run

- Each drill had one seed, and the scripts their own. But for the surge's, the scripts were played again on `9e69fbe6`, after the last fixes. The same six failed, and no other.
- No drill has more than 64 subregions or a flood older than a quarter of an hour. So none has a hung gateway under a stream of 250,000 rows, or an attacker in a shard whose review takes several steps.
- `tower` and `long-outage` had their short outages, and not ten minutes.
- The former root had only Levee's own commands, and no tools of its own.
- The campaign and the hurricane were no part of this check.
