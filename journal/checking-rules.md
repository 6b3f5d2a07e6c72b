# Each rule of the checker and the campaign

[The manual](../docs/checking.md) says how to run the checks. These are their rules, exceptions and results in full, as of `fea7ed1`.

## What is checked

Every answer is held against every rule. Each breach counts as one broken promise, and the first
three of each rule are printed with the reading, its history and the query. At each label of a stream, what its events add up to
is held against every rule too, as the answer to a query sent at `asked`. Rows and bands are checked as they are pushed.

| Rule | Broken when |
|---|---|
| Promise 1 | A `complete` part lacks an in-range reading, at or before the watermark, that was acknowledged and had two witness records before the query was sent. Or the answer's label is not the worst of its parts', or differs from its header. |
| Promise 2 | A row's sensor, time, value and subregion match no produced reading. |
| Promise 3 | A missing in-range reading with a witness record is not listed as a gap, or a gap has no known cause. |
| Promise 4, survival | An acknowledged reading, with or without witnesses, is missing from a part that is not `unavailable`, even if it is listed as a gap. |
| Promise 4, label | A part is not `unavailable` although its node was killed, paused, wiped, corrupted or cut off before the query was sent, and its repair began after the answer arrived. A cut from only the radio or only the backups, in either direction, and a stopped radio process, have 3 s and two backhaul round trips. |
| Promise 5 | The watermark is absent or in the future, a gap is newer than it, or a window wholly after it is not `unavailable`. |
| The watermark keeps up | It is older than `lag`, or a healthy part has a gap newer than `lag`. |
| Streams add up | A change takes away an entry that did not stand or adds one that does, or a label is over 2 s old while the control process that serves it has no fault. A recording of real processes does not say which that is, so any counts there. |
| Every slot is accounted for | Any produced in-range reading up to the watermark is neither a row nor a gap where it was taken, even one that nobody heard, however far its sensor has walked. |
| Silence | A slot that a dead sensor owes is not a gap in the subregion where it died. |
| Excuses are counted | A part leaves out a retired sensor's slot, and its `retired` is 0. |
| Nothing expires early | A window inside the retention is called expired. Or an `unavailable` part lacks a reading that was acknowledged over a minute ago, although its holders and the control processes have had no fault for a minute, unless its shard did not answer. |
| A query can be met | A part is not `unavailable` although its window ends before the network began, or no tenth of a unit lies within its bounds. |
| The answer fits the query | Its parts or window are not those asked for, a `last` window does not end while the query was under way, or a row is out of range, out of order or repeated. |
| Bands are true | An honest sensor's gap or `pending` entry has a band that does not hold the true value. |
| Gaps fit the query | A gap is outside the window or the range, silence is given a cause other than `undetermined`, or `recovered` disagrees with the rows. |
| Labels fit gaps | `complete` has a gap, `gaps-explained` has none or a withheld one, a reason is missing, or the counts do not add up. |
| Counts are true | A healthy `complete` part expects more or fewer readings than were taken there. |
| Alarms make parts suspect | 15 s after a subregion's first misbehaviour alarm, a part whose window holds that moment is `complete` or `gaps-explained`. |
| Places are true | An honest sensor's row is more than half a cell and a metre from where it was taken, or a gap's `km` is nowhere that its sensor had taken a reading. Filtered answers keep every other rule, and may leave out only subregions with no reading that passes. |
| Danger is real | A danger alarm covers a subregion whose readings met no rule, has a peak that was never read, or is late and dates its danger to when no rule was met. |
| Danger is shown | Readings with receipts have met a rule for 5 s and four round trips, in a sound subregion, and no alarm of its level is open. Or the alarm closes or falls while the truth still meets the rule. A wrong clock excuses only its own process, for 5 s. A rule with `within` demands one if some length inside the subregion meets it, whatever the error of the positions. A rule with `rise` demands one in hindsight, if every reading is stored and the slope is four standard errors above it. |
| Danger is judged | A past window's readings with receipts meet a rule, and no alarm has that level at that time, though the subregion has been up and without a backlog for 75 s. Under the default rules, half of a subregion's usual pressures must also raise one, whatever its size. |
| Alarming readings come out | A node has been out for two minutes, and under three quarters of 12 or more alarming readings from the first of them have been shown. It applies where sensors are dense, a sound node is within five subregions, and nothing else is wrong on the way. |
| Silence is real | A silence alarm covers a subregion near which no sensor or radio had a fault or an attacker, and where no sensor missed two receipts from a working node. In a sparse subregion, a node that is out alone counts as working. |
| Silence is shown | Three tenths of a subregion's sensors have been dead for two periods, the `lag` and 15 s, with every node around in sight, and no silence alarm is open. After an outage nearby, 5 minutes take the place of the two periods. Sparse subregions, and runs in which an alarm was cleared, demand none. |
| Nobody is framed | A gap is `withheld` although its primary has not been captured since the reading was taken, or an alarm calls a node `proven` that never was. |
| No accusation without an attacker | A misbehaviour alarm opens with no captured node within two subregions. The [detector](../docs/figures.md#finding-attackers) is statistical, so a long enough run will break this rule; the studies count how often. With `--local`, alarms within two subregions of another machine's are not judged. |
| Records are kept | A control process no longer shows an alarm, acknowledgement, proof or operator action that it showed before. Or it lacks one that any showed 15 s or more earlier, even after a crash or with an empty disk. An alarm that has grown may keep its acknowledgements in the list alone. |

### Exceptions

The checker makes only these.

| Exception | Holds only |
|---|---|
| An acknowledged reading may become a gap | If its primary had lost its disk or was captured *while* a backup was captured or failed, after the reading was taken. A fault lasts until a minute after its repair. A capture lasts until the attack is over and the node has been wiped. A wrong clock or a radio cut is no failure of a backup. A stored reading may still not be missing from `complete`. |
| Silence need not be a gap | For the slots from a sensor's retirement to its next enrolment, and for none of them once one has been returned. A confirmed enrolment always counts. One that is unconfirmed need not, if all three holders have been stopped until 15 s ago, if a control process was out within a second of the order, or if one has been out since and so has every holder. For a spare that was never heard, unless its enrolment was confirmed. Where a sensor died, for slots so late that it must have left to be where it came back. |
| A revoked sensor's reading need not be a row | If it was not acknowledged before the revocation. Its slot must still be a gap or, from the revocation on, be counted in `retired`, even if it was shown as a band. A row that was shown stays. |
| An `unavailable` part need not list new gaps, or hold new rows | What it does hold must be true. A reading that any answer showed over 15 s ago must still be a row or an entry, unless a control process has had a fault since it was taken. |
| A captured sensor may sign any band and keep a reading to itself | Its readings are owed once acknowledged or returned. |
| A window or watermark may be 3 s off | While a control process has a wrong clock. One that started with it, and answers every part `unavailable`, may be off by any amount. So may one whose clock creeps, in an answer with an `unavailable` part. An order given meanwhile may begin 3 s before its time. |
| A record need not spread in 15 s | While a control process is cut off or slowed, or two of the subregion's three storage nodes are failed or captured. For an action on an alarm, that is any of the alarm's subregions; for its first, with one shard, all of them. |
| A record may be lost | If all its holders have lost their disks, two of them at once, a control process has lost its own, and no other still shows it. |

It does not check the wording of reasons, the number of witnesses in a gap, the challenges behind `lost-in-transit`, or that old data
does expire. It cannot see disks, so copies are counted by the [campaign](../docs/checking.md): each acknowledged reading must end on every holder.

## The campaign's result

`levee campaign --seed 1400001 --seeds 4000` at `37f517c` takes about 7 core-hours. It checks 5.5 million answers and as many stream labels under 96,320 faults and attackers.
No seed breaks one of the five promises or loses a reading, but **43 fail** a rule, some of them several.

| Rule | Seeds |
|---|--:|
| Readings arrive again, four minutes after the last fault. Where this was traced, relays had spent their transmit budget | 27 |
| No accusation without an attacker | 11 |
| Labels return | 6 |
| Settled readings are sealed | 5 |
| Replicas show the same rows and alarms | 1 |

All 45 [planted bugs](../docs/checking.md) have been caught on this link, three of them by a directed test and not by a seed.

## Drills

The scenarios in `drills/` put real processes under load through everything that can go wrong. A
20-second version runs in `go test ./cmd/levee`.

```sh
levee bench drills/faults.yaml --acknowledge --for 6m     # every fault, 30 subregions
levee bench drills/attacks.yaml --acknowledge --for 4m    # every attacker, 48 subregions

levee bench drills/two-histories.yaml --acknowledge --for 7m    # wiped cheats, then every disk replaced
levee bench drills/sealing.yaml --acknowledge --for 8m          # sealing and expiry, late readings, every disk lost
levee bench drills/control-clocks.yaml --acknowledge --for 7m   # each replica's clock wrong, by seconds to years
levee bench drills/damaged-stores.yaml --acknowledge --for 7m   # each class of file harmed, on control and storage
levee bench drills/carrying.yaml --acknowledge --for 4m         # five neighbours out in a flood; `levee campaign` takes it too
levee bench drills/retired-sensors.yaml --acknowledge --for 7m  # sensors retired in a flood, and back

levee campaign --seed 7001 --show > case.yaml             # a random mix, on real processes
levee bench case.yaml --rate 10 --acknowledge --warmup 0s --for 8m30s
```

`--acknowledge` has an operator acknowledge each alarm, so that there are acknowledgements to lose.
A process that stops unasked is reported on standard error. The drills are about promises: with
faults everywhere, few parts are healthy, and queries fail while every control process is down.

## A second opinion

`tools/audit` is a recorder and judge that imports no other package of Levee. It knows only these documents, HTTP, the command line and `D/truth`.

```sh
go run ./tools/audit                        # every drill, side by side: 7 minutes on 6 cores
go run ./tools/audit -dir d sealing         # one, keeping its cluster and record.jsonl
go run ./tools/audit -dir d -judge sealing  # judge that record again
```

Each drill in `tools/audit/drills` is a scenario and a script of `levee` commands. Meanwhile 40 queries and series a second, with filters, and six streams go to
control processes drawn at random, without failing over. Each second, one more query is asked as CSV, one as a proof and one with `levee query`. It exits with 1 if a promise is broken or a command fails, and then keeps its files.

| Drill | Has |
|---|---|
| `faults` | Every fault of a storage node, control faults and a power cut, with two shards on `cellular` |
| `sealing` | Sealing after a minute, late readings, and lost disks, both control replicas' at once, on `satellite` |
| `operator` | Retiring, revoking, rekeying, wrong clocks, and a restore from a backup |
| `shards` | Two shards that seal their border while it is rekeyed, cut and wiped, and then a restore of both, on `cellular` |
| `moves` | Every role moved to another machine, and two machines lost and replaced, on `cellular` |
| `expiry` | A retention of three minutes, orders across a shard's border, a revoked token and lost disks, on `cellular` |
| `attacks` | Nine kinds of attacker, a rekey and lost disks, on `storm-cellular` |
| `leaders`, `leaders-satellite` | A node's [leader](../docs/storage.md#each-thing-crosses-once) killed, paused, cut, starved, wiped and rolled back, also as storage fails or returns with an old or empty disk |
| `borders` | Such faults on each side of two shard borders, where a LAN, `storm-cellular` and `satellite` meet |
| `replicas` | Three replicas on a LAN, which miss confirmed actions and come back with old or empty disks while cut off |
| `tower`, `tower-storm`, `tower-satellite` | Five neighbours without a backhaul during a flood, then without power, and leaders that fail as they catch up |
| `site` | Both control processes out during a flood, and actions confirmed with no storage before a control disk is lost |
| `late` | Floods that are over for minutes before a dead shard and a lost tower return |
| `relayed` | A replica that is cut from storage alone, while its twin and storage nodes fail, on `storm-cellular` |

It holds every answer, series step and stream label to the five promises, and demands a row or a gap for every slot, heard or not. A reading that was acknowledged before a query
must be a row, even if it is newer than the watermark. Honest nodes must stay unaccused, revoked sensors and tokens stay out, notes, actions and alarms stay listed, proofs verify,
plain danger has an alarm however late it arrives, nothing expires early, and every subregion ends available with three copies.
It prints how often each rule applied. It then doctors the record's answers in fifteen ways, and fails if it misses one. It does not judge the webhook, speed, alarms
other than danger and misbehaviour, or which of a captured sensor's two versions was stored.

## Guards

A part is *healthy* if no fault or attacker touched its subregion or a neighbour during its window
or while the query was under way. A captured node counts from its capture on. A failed control
process makes nothing unhealthy. The calm bounds apply if the scenario never loses more than 5%.
A guard with nothing to measure prints `none`.

| Guard | Measured as | Calm | Storm |
|---|---|---|---|
| Delivered by the watermark | Readings in healthy places that were acknowledged or returned within `lag`. | ≥ 99.9% | ≥ 99.5% |
| Two witnesses in a minute | Returned readings, healthy or not, whose second witness record reached storage within 60 s. | ≥ 98% | ≥ 98% |
| Healthy parts complete | Of the example query only. | ≥ 99% | ≥ 95% |
| Healthy parts unavailable | Of all queries. | ≤ 0.1% | ≤ 0.1% |
| Healthy parts suspect | Of all queries. | ≤ 0.01% | ≤ 0.01% |
| Natural loss undetermined | Listed gaps with a band, in healthy parts, whose reading nobody attacked. | ≤ 10% | ≤ 10% |
| Needless gaps | Listed gaps, not withheld, with a reading that had been returned, or acknowledged by a primary that did not hide it, before the query was sent. | ≤ 1% | ≤ 1% |
| Simulator lag | The radio processes' p99 behind real time (`levee bench` and `levee radio`). | ≤ 100 ms | ≤ 100 ms |

## Figures

A percentile is the least value that so many do not exceed, here and in every benchmark, and is exact to 1%. What fails or never happens is infinitely slow: `never` in text, `null`
in JSON. Guards and figures leave out the `--warmup`; promises and the list of failed queries do not.
Odd queries are checked, and count in no figure.

| Figure | Definition |
|---|---|
| Time to surface | From when a pressure above 80 kPa is taken until a client first receives it as a row, or as a `pending` entry or gap with its band. Readings of the last 50 s of the load are left out, whether shown or not. |
| … attacked | The same, for readings of which an attacker dropped, hid or altered any copy or digest. |
| … node down | The same, for readings whose node was down when they were taken, or failed in the next 5 s before they were shown. They are in neither of the above. |
| … by stream | All three, for the watcher's stream alone (`time_to_surface_stream`). |
| Streams | Those held, the times that one began again or went 2 s without a label, and the spacing and age of labels. `push` is from when a reading is taken until a change brings it or its band, in every stream that asks for it; `levee load` and `levee bench` measure all streams, recorded or not. |
| Watermark lag | From an answer's watermark until its arrival. `healthy` is for example queries whose parts are all healthy. |
| Query wait | From when the query was due until the answer's last byte. A query fails 10 s after it was due. The worst 10 s is the highest p99 of any such window. Queries that ask a slowed node, as a primary or as a backup, are also given apart. `sent late` is the part spent before the query left: if it is large, the load was short of CPU. |
| Recovery | From the start of a storage node's repair until the first answer in which its part is not `unavailable`. |
| Lying storage | From a primary's first attack until a client sees `suspect`; and the parts that were not `suspect` although their watermark covered an acknowledged reading that it had hidden. |
| Masking | For each subregion, captured sensors' drops of alarming readings, resends and digests until a client sees the misbehaviour alarm; and whether a captured node is among the first suspects that it names, at most five. |
| False alarms | Misbehaviour alarms with no captured node within two subregions. |
| Challenges | Those sent by all control processes together to the most challenged node, a second. |
| CPU, memory | CPU time over wall time, and the highest proportional set size (PSS), by role. Linux only. |
| First complete | From the launch of the cluster until a client receives a `complete` answer. |

## Checking the tests

`tools/mutate` finds the checks that no test guards. It forces each term of each condition to true and to false, moves each
comparison's boundary, and removes each call and assignment, one at a time.

```sh
go run ./tools/mutate -budget 3s -tests ./internal/node/storage internal/node/storage > survivors.txt
go run ./tools/mutate -only survivors.txt internal/node/storage    # with every test that reaches them
```

It prints each mutant that passes every test, and exits with 1 if there is one. Add a test that fails on it, or list it under its
reason in `tools/mutate/harmless.txt`. With a budget, a package takes a minute or two on six cores.

| Code | Mutants | Killed | Listed as harmless | Unsettled |
|---|---|---|---|---|
| The ledger, proofs, storage, the signed formats; following logs, auditing, sealing and deleting | 7,087 | 6,339 | 748 | 0 |
| The prober, merging shards' answers, streams, export, `alarm`, the roster, the wire format, and a query's parameters | 2,263 | 2,184 | 79 | 0 |
| The detector | 1,051 | 963 | 86 | 2 |
| The control center's watches for alarms, and its operator calls | 364 | 350 | 13 | 1 |
| The rest of `api` | 182 | 29 | 0 | 153 |
| Revisions, their gossip, and the HTTP server's tokens | 635 | 615 | 20 | 0 |
| The danger rules | 361 | 337 | 24 | 0 |

The first row is of `47f282c`, the second and the fifth of the code from `40a9b9f` to `5cae221`, the third and fourth of `5242ab6`'s code, the sixth of `56ccb76`'s with two unused parts removed, and the last of the commit that added it. The reasons for harmless mutants are model-labelled. An unsettled one passed the quick
tests that were tried, and may be a check that no test guards. The rest of the HTTP server, the Go client, the control center's part in judging danger, the sensors, `platform` and the tools are
not mutated. [The journal](mutation.md) has each package's counts.

| Flag | Default | Sets |
|---|---|---|
| `-tests` | The packages under `node` and `proto`, and `sim` | Whose tests run. Fewer are quicker, and leave more survivors. |
| `-run` | All | A pattern for the names of the tests. |
| `-budget` | 1h | The CPU time of the tests that one mutant gets, likeliest first. |
| `-slowest` | 3s | Tests that take more CPU time are left out. |
| `-only` | None | An earlier run's output. Only those mutants are tried. |
| `-workers` | One a core | Tests side by side. |

## Speed and memory

A run's cost follows its readings and queries. An idle radio's wake-ups cost nothing. Measured speeds are in [figures](../docs/figures.md).

The scenario's queries are all sent and checked, whatever the network's size. On a small network they are most of the cost, so
for radio or detection statistics use `--set queries.rate=0`. The watcher's queries, which measure time to surface, go on.
Disks are in memory, so memory grows with virtual time unless `--set retention=20m` or the like bounds it.

A simulating process saves work in these ways. None changes a result, and the real cluster uses none.

| Saving | How |
|---|---|
| Tags | All nodes that hold a key share its last tags, so the same bytes are seldom tagged twice |
| Signatures | One that the process has lately made or checked, over the same bytes and under the same key, is not checked again |
| Garbage | A small heap may hold up to five times its size in garbage, within 256 MB a core and 2 GB in all. Set `GOGC=100` for Go's usual pacing |
| Huge pages | On Linux, `levee campaign`, `levee study masking`, `levee study floods` and a `levee sim` of 100 subregion-minutes or more ask for them. This reserves 2 GB of address space a core, up to 32 GB or half the machine's memory |

## What is simulated

| Part | Model |
|---|---|
| Field and radio | The same code as in the cluster: see [radio](../docs/protocol.md#the-simulated-radio) |
| Links | 0.1 to 0.5 ms each way, plus the scenario's [`backhaul`](../docs/scenarios.md#deployment). Storage nodes send the same packets as in the cluster, and dial again after a break. A cut loses packets without a sign. A killed process refuses connections; one without power is silent |
| Disks | A sync takes 0.5 to 4.5 ms. A kill or power loss keeps a random prefix of the unsynced writes. A process stops at its first sync to a full disk |
| Damaged stores | A process that the scenario ever corrupts runs on Pebble itself, with its files in memory. A crash then loses none of its writes |
| Faults | The same code as in the cluster (package `fault`) says what each does, and what the truth log says of it. A step that cannot be done, such as pausing a dead process, is skipped |
| Processes | Work takes no time. A paused process queues its input. A starved one runs for its share of each 100 ms |
| Clients | Ask the control processes that are serving, in turn, and ask again if one dies. The one asked sets the window by its own clock, and splits and merges shards with the server's code |
| Operator | Looks at alarms every 2 s, and repeats an action until it is confirmed. A spare is switched on at the first look after its enrolment |

HTTP, TLS and the cost of computing are not simulated. Query waits here count only round trips and deadlines: measure
them with `levee bench`.

## The campaign

`levee campaign` draws a scenario from each seed, and runs it.

```sh
levee campaign --seeds 2000               # seeds 1 to 2000
levee campaign --seed 1234 --seeds 1      # replay one
levee campaign --seed 1234 --show         # its scenario; levee bench runs it on real processes
levee campaign --seed 1234 --shrink       # the same, less whatever its failure does not need
levee campaign case.yaml                  # run what either of those printed
```

`--stop-after N` ends it once N seeds have failed, and `--json` adds a count of each kind drawn. Another version may draw another scenario from a seed, so keep a failure as a file.

| A seed draws | From |
|---|---|
| Network | 2 to 8 subregions of 150 to 300 m, evenly or unevenly filled; 1 to 4 shards of 1 or 2 replicas, or in one network of ten 3, 4 or 8; in one of three a [backhaul](../docs/storage.md#the-backhaul), the same for all or mixed, and some as short as 1 ms at 256 kbit/s; sometimes 3 minutes' retention. One seed in four draws the encoding, routing and number of witnesses |
| Unseen danger | One seed in eight each: a sparse levee; a flood in a subregion of 6 to 16 sensors among large ones; a flood that passes while no control process runs or is reached. In one of six, a control clock creeps away or is slewed right |
| Weather | 5 to 15% of frames lost, with or without 12% of reports; in one of four a fringe of 0.1 to 0.5; 1 to 22% of pressure readings alarming |
| Water | Half the seeds have a flood where the faults are, one in six a boil, and one in four [danger rules](../docs/alarms.md#danger) of their own. One in six has a flood of 66 to 95% throughout the faults, some on long paths through fast sensors, and one in six has loss that follows the water |
| Faults | Up to 14 of [every kind](../docs/faults.md), lasting 1 ms to 150 s. Half crowd around one place and moment. One in three is followed by another while the target recovers. Clocks are wrong by a second to ten years, either way |
| A directed sequence | Half the seeds have one from the next table, and fewer other faults |
| Outages | In one seed of four, a run of neighbours loses its backhaul or its power for 90 s or more. In a quarter of those, sensors drown too. They drown with no outage in one seed of eight |
| Changes of leader | In one of four networks with several replicas, the one that leads a flooded subregion is killed, paused or cut up to 17 times, sometimes as it takes over. In half of those the primary is captured meanwhile |
| Changes | One seed in three has up to four: a sensor is revoked, or a process is rekeyed and gets its new keys up to 90 s later. A thief back-dates batches under the old key for the rest of the run, often while a backup is cut from the control center |
| Moves | One seed in four moves up to three processes. Each starts again up to a minute later, from a copy of its store or from none |
| Growth | One seed in six [changes the plan](../docs/runbooks.md#grow-the-network) up to three times during the storm: more subregions or spares, more or fewer replicas, or another retention. Added nodes then fail too, and an added spare is switched on |
| Rare faults | One seed in eight restarts a process 18 to 27 times, one in eight stops a clock, one in sixteen boots every server with one slow clock, and one in five has a danger that only a rule with `within` or `rise` can catch |
| Replaced disks | One seed in eight, and each with two histories, then wipes every process once. The holders of a log go 90 s apart. A short cut often decides whose copy an empty node meets first |
| Queries | The usual mix, a census, filters, and [odd windows](../docs/scenarios.md#queries) |
| Attackers | Up to 3 of every kind. A captured storage node is wiped after its attack; in odd seeds, only if the attack can fork its log |
| Tolerance | At most one of a subregion's three holders is wiped, damaged or captured in the first five minutes, except in one seed in six |
| Age | A few networks first run for 65 minutes, so that queries read history from the disks |
| Sealing | Four seeds in five seal after 60 to 120 s. Once the faults are over, one bit of a segment is changed on one holder, and of the next if no office log names that one |
| Links | One seed in three delays some messages by up to 200 ms. One in eight passes all through the wire format |

| Sequence | What happens |
|---|---|
| Two histories | A primary signs two logs, loses the control center, and is wiped |
| Wrong clocks | A replica's clock is stepped up to three times. Meanwhile it is restarted or wiped, is left alone to answer, or another process agrees with it |
| A damaged store | A process is restarted and then has a manifest, log or table harmed, perhaps twice. The other replica then fails |
| Retired sensors return | Stranded sensors are retired, and come back with their readings, enrolled again or not |
| Silent walkers | Sensors are stranded for long enough to cross several subregions |
| An outage outlasts the retention | A process comes back with nothing but expired data |
| Crossed cuts | All holders of a log are cut at once, each in one direction |

Faults and attacks end by minute 5. An operator clears the alarms at minute 7, and the run ends at minute 9; replacing the disks puts both off by 4.5 minutes. A query follows each
fault and repair by a millisecond, and each replica is sent one just before a control process is killed, paused or cut. A seed passes if the checker finds nothing, which includes no false `withheld` and no honest node
proven, and if these hold too:

| Rule | Checked by |
|---|---|
| A receipt follows syncs on the primary and a backup | Reading the synced part of the disks at the instant that each receipt goes on the air |
| A node starts on a whole store or a new one | After each fault of a storage node whose files are harmed, every batch in its logs has the one before it |
| The default rules are in reach | In a subregion of any size, a third of the usual readings make the count of *widespread* and of *severe* |
| Labels return | Every replica is ready and has every node up, with no node-down alarm open. No part is `unavailable`, and none of the last 90 s is `suspect`, though if the first alarm about an attack of the storm opened only in the last 2 minutes, the operator clears it and looks again 2 minutes later |
| Readings arrive again | Honest sensors lack at most 5% of the last 90 s's slots, leaving out those that had no chain of sensors in range to any storage node |
| Every holder has every reading | Every acknowledged reading is synced on all its holders, counted by content, in a batch or a whole segment. Where the tolerance was exceeded it may be on none, but not on only some |
| Old readings expire | With a short retention, no holder still has a reading that was acknowledged in the first 20 s. A segment may stay until two periods after its end has expired |
| A slow site has its alarm | Once a round trip of 500 ms or more has been the control center's only trouble for 20 s, the other sites show an alarm that names a process |
| Settled readings are sealed | No holder still has the original of a reading that was acknowledged in the first 20 s. A copy that its sensor sent again in the last `seal_after` and 2 minutes may remain |
| An altered segment is reported | A `disk` alarm has opened, unless the disk was replaced or the segment expired |
| Readings end up at the primary | Every row that a query returns is in its primary's log 5 s later, unless a holder was wiped or captured |
| Confirmed actions are kept | An operator acknowledges every alarm just before each fault. Every replica lists each confirmed action, unless a control process and a holder both lost their disks |
| Replicas agree | They return the same rows and the same alarms |

A misbehaviour alarm far from any attacker fails no seed, since the [detector](../docs/detection.md) is statistical. The report lists such seeds.

## Planted bugs

`go test ./internal/lab/campaign` runs 16 seeds. To show that the campaign can fail, this compiles each bug below into the binary
through `go build -overlay`, and runs seeds until one that otherwise passes breaks the expected rule. CI does so for one of them.
Three bugs need a moment that random faults do not find, so for each a directed test must fail.

```sh
go test -tags planted ./internal/lab/campaign -run Planted -v -timeout 1h
```

| In | Bug | Caught as |
|---|---|---|
| Danger alarms | An alarm ends when its readings go missing; only the last period counts | Danger is shown |
| | A rule's share is ignored | Danger is real |
| | Counts follow the largest subregion | The default rules are out of reach |
| Places | `km` is 4 cells off | Places are true |
| | A filter drops silent slots | A missing reading that is no gap |
| Label rules | Silent slots are no gap | A label that does not fit its gaps |
| | A band that straddles the query's bound is out of range | Promise 3 |
| | Silence is charged only where the sensor was last heard | A missing reading that is no gap |
| | The last heartbeat stands in for a fresh reply | Promise 4: not `unavailable` |
| | A cut from the radio is noticed after 6 s | Promise 4: not `unavailable` |
| | Sensors' tags are not checked | Promise 2 |
| | A shard that is out of reach leaves the label alone | Promise 1 |
| | A window before the network began is answered | A query that no reading could meet |
| | Retiring excuses the silence before the order | A missing reading that is no gap |
| | The watermark passes silent slots | The watermark keeps up |
| Streams | A pending entry outlives its reading | Gaps fit the query |
| | Only news brings rows | Promise 1 |
| | A label needs no probe | Promise 4: not `unavailable` |
| Clocks | A replica trusts its own clock | An answer about another window |
| | One clock decides what expires | Readings expire early |
| | The clock and the sensors never agree | Old readings stay |
| The link | A follower is given the leader's last reply; a leader leaves out the node's trouble | Promise 4: not `unavailable` |
| | A leader passes on no claims | Promise 4: stored readings lost |
| | A follower is served by a probe that left before it asked | A directed test |
| | A receipt goes before its batch is named | A directed test |
| Replication | A copy refuses a rival branch | A directed test |
| | The primary acknowledges before its own sync | A receipt before the syncs |
| | The backup replies before its sync | A receipt before the syncs |
| Sealing | Batches of one report are deleted unchecked | No full recovery |
| | Segments lose their missing readings | A broken promise |
| | A window is answered before its segments are read | A broken promise |
| | Any reply passes the check of a copy | An altered segment goes unreported |
| | No original is ever deleted | Settled readings stay |
| Recovery | A restarted node reuses its incarnation | An honest node proven a cheat |
| | A node is asked, and signs, before it has caught up | An honest node proven a cheat |
| | Backups never fetch what they missed | No full recovery |
| | A store with a hole is served | A node starts on a whole store |
| | A restarted control process skips the batches after its checkpoint | Promise 4: stored readings lost |
| | A restarted control process skips its records | Alarms and actions lost |
