# Checking instruments, shared gaps, shared probes and a new root

Whoever made this check wrote none of the code. The promises were taken from [instruments](../docs/instruments.md), [storms](../docs/storms.md), [the nation's stream](../docs/api.md#the-nations-stream) and [replacing the root](../docs/runbooks.md#replace-the-root), and have their numbers in [the recorder's list](../tools/recorder/promises.md).

Each drill ran real processes in a flood, with 5 to 64 small subregions. The machine was shared, at loads of 40 to 500 on 32 cores, so this says nothing about times.

## What was checked

| Promise | Drill | Faults |
|---|---|---|
| A part rests on a probe from after its query came, though queries leave together (P4) | `shared-probes` | 24 nodes in turn are paused, killed or cut under 56 overlapping queries a second about 64 subregions. Each replica is out once |
| Shared sheets lack no gap, and keep none that has been filled (P3, P4, P8, P9, P43) | `shared-gaps` | Sensors die, nodes and the radio are out, and the backlog comes while replicas are killed, paused and wiped |
| A national stream loses no reading as its relay moves (P42 to P45) | `relays-move` | Each replica of two shards is starved, paused, killed, cut and wiped, while late readings come |
| A peak is a true reading, and allows for every higher one (P810, P811). Steps by the clock are true (P21) | The last two | The same |
| A confirmed post is in every later answer, and just the empty slots are gaps (P860, P862). A reading beyond a limit alarms (P863) | `gauges-lose-disks` | The replica that has just confirmed is wiped or rolled back. So are storage nodes, both replicas, and one replica while storage is out |
| The same | `gauges-on-a-standby`, `gauges-restored`, `gauges-outlive-retention` | Two takeovers; a growth, a backup and its restore; posts older than the retention. Each ends on empty or old control disks |
| The same, and a former token gets nothing (P790) | `gauges-get-a-new-root`, `gauges-leave-a-machine-behind` | On one machine; and on seven by the runbook, with a shard on its standby and a storage machine off |

None of these lost a reading or a post, or gave a wrong label. The recorder had no rule against a stale gap whose reading is out of the query's range, and has one now.

## What broke

All of it came from using the new commands by hand, as the manual describes them. Each fix has a test that fails without it.

| Fault | Cause | Fix |
|---|---|---|
| **Once a gauge's limit alarm was cleared, it never opened again, however high the river rose** | A cleared trouble asks again only if it grows, and a limit has no steps | The next new reading beyond the limit opens it. Silence does not, so a broken gauge's alarm can still be cleared |
| **A gauge that had been dead for hours was `complete` for `--last 30m`, with status 0** | No slot of a window within the delay is due, so none was missing | Such a window is `unavailable`, unless the slot before it has a value |
| **`levee rules try --last 5s` was `complete`, with no alarm, though the window lay after the watermark** | The time that the rules look back over gave the label | It does not look back from such a window |
| An accent in a rule's name became a replacement character in a file from Windows | Rules were read as UTF-8 | They are read as the other files are |

The second and third are one mistake: a label that is true only because the window owes nothing. Plain queries have had a rule against that from the first release, and each new kind of answer must be given it again.

Four lesser finds are [known issues](../docs/known-issues.md): two ways of rotating a logger's file, an alarm that the webhook hears only close, and a retired sensor whose slot is a gap some seconds early.

A wrong guess: that last one looked like a silent slot that shared sheets had left out. The drill had retired the sensor.

## The older drills

| Drill | What failed | Why |
|---|---|---|
| `flapping` | Stories that began with `closed` | The product. The receiver is down while alarms come and go, and then every disk is lost. A new disk cannot tell what was announced, and would call a desk again for all that is over. The drill now expects this known issue |
| `upgrade-second` | The same | The rule. Those alarms were over before the network had a webhook |
| `clock-alone` | The second flood was posted after 61 s | The drill. That flood joined the first one's alarm, and so was paced. Each now has its own district, and the times are as they were |
| `flapping`, `deep-storage`, `upgrade-wide` | A doctored record went unnoticed | The doctors spoiled what the truth cannot show: an alarm's only event, sensors that were only unheard, and slots from before the first readings |
| `long-outage`, `contradict`, `pages`, `revisions`, `expiry`, `resume-fast-step` | Sound nodes were called down, or replicas were unready | The machine's load was 350 to 830, and its disk was saturated. Different drills failed in the same seconds. Each passed once, with the same seed, at a load of about 100 to 300 |

**In a wide power cut's first minutes, "most alarming readings are shown" breaks because of the product.** The rule asks for three quarters, and the radio could carry nearly all. Sensors [spend the airtime on futile reports first](roll-call.md#where-the-budget-goes). The rule stays as it is, and the known issue with it.

## The last runs

On `c1bb1b2a`, with all four fixes, thirteen drills ran side by side at a load of about 200. Ten broke no promise: four of the `gauges-*`, `shared-probes`, `gateway-faults`, `standby-lost-disks`, `second-flood`, `resume` and `upgrade-wide`, which begins with the released 0.6.0.

`relays-move`, `shared-gaps` and `deep-storage` broke one: 28 queries in all were refused for overload, each within seconds of a fault. Earlier runs of `captured-growth` and `attacks` had done the same. It looked like a new fault, so I timed the first query after a node hangs:

| Where | It took |
|---|--:|
| A small network, on 0.6.0 and on `c1bb1b2a`, side by side | 0.46 to 0.47 s, and 0.42 to 0.47 s |
| `relays-move` and `deep-storage`, short of CPU | 1.0 to 4.1 s, and 2.0 to 2.8 s |
| The same two and their seed, on cores of their own, at `03eb7469` | 0.40 to 0.46 s, and 0.6 to 0.9 s |

A process that is short of CPU gives a node longer, and a reply that is then late counts as overload. With their own cores both passed. On `b5941f17` and a quiet machine, so did `shared-gaps`, `shared-probes` and `gauges-lose-disks`.

On `03eb7469`, `gauges-leave-a-machine-behind` broke a rule that did not know of a new root. A token that was added while that command ran was ended by it, as the manual says. The rule now knows, and the same record passes.

## What was not checked

- Any size beyond 64 subregions, or a flood more than a few minutes old.
- Whether queries left together in `shared-probes` at each fault. Over the whole drill they did: half of the replies came in the same 20 ms of each 80.
- The drills `exports`, `short-of-cpu`, `upgrade-first` and `upgrade-in-trouble`. Most other older ones ran only once, on `89591982` or soon after.
- Trials against the truth on real processes, steps longer than a minute, the instruments' stream, MQTT and the console.
- Posts across a backhaul, with wrong clocks, or while machines are moved.
- A thief's use of an old root. Its own tests have that.
