# Holding real processes against every promise

[The list of promises](../tools/recorder/promises.md) was taken from the brief and the manual at 2a44dd6. It had 88, and a second reading added P89 to P104.
[The recorder](../tools/recorder/README.md) played its drills against that commit, on a machine of 32 cores that was overloaded by other work. Each broken promise is a bug, and has its own file here.

## The first 25 drills, with seed 4460

They made 666 faults, and recorded 121,967 answers, 140,052 stream labels, 2,231 confirmed actions, 1,788 proofs and 5,263 webhook posts. 19 drills broke a promise.
The rule for P89 was written afterwards, and applied to the same records. A breach is put down to a bug by its symptom.

| Promise | Breach | Drills | Bug |
|---|---|---|---|
| P3 | A stored reading is called `lost-in-transit` | attacks, damage, expiry, mixed, rolling, sealing | W4 |
| P18, P56 | One wrong storage clock makes both replicas refuse, and a flood raises no alarm | lone-clock | C2 |
| P18, P27 | Two wrong clocks shift the window and the watermark | clocks-in-outage | C3 |
| P27 | An action is dated by a wrong clock | clock-in-outage, clocks-in-outage | C5 |
| P47, P55, P57 | A list that claims to be whole lacks alarms and actions | grow-spares | W2 |
| P49 | `control-down` is late, or never opens | attacks, grow-faults, grow-spares, operator, outages, partitions | A18 |
| P55 | An alarm is lost for good with both control disks, just after the status showed three copies | records | L2 |
| P62 | A good token gets 401 while a replica with a new or old disk starts | ten drills | W14 |
| P69 | The story of a closed alarm ends with `opened` | clocks-in-outage, partitions | A17 |
| P75 | A killed `grow` gives a `complete` window gaps | grow-killed | L18 |
| P89 | A cut-off replica calls every node down, with no mark | backup, flapping, late, leaders, outages | W3 |

## 16 further drills, with seeds 4460 and 4461

These add the faults behind bugs that the first 25 could not see.

| Drill | Broke | Bug |
|---|---|---|
| restarts | P31, P57: no copies after a restart, and then 20 orders lost | L1 |
| retention | P38: a paused replica expires readings by the old retention | L6 |
| fewer-replicas | P57: two confirmed retirements lost | L8 |
| practice | P91: every store of the real network deleted | L9 |
| survivor | P38, P72, P75: restored readings expire. P13, P14, P80: an honest node is proven, and honest sensors are suspected | L10, L12 |
| backup-apart | P57, P62: a revoked token works after the restore | L13 |
| replaced | P94: a killed restore starts empty. P68, P71: no webhook | L15, A13 |
| two-operators | P90: a setting is dropped, and then no control process starts | L17 |
| grow-killed-early | P75 | L18 |
| suspended | P27: an old window is answered for 10 s, when a replica wakes in an outage | C1, C3 |
| rules | P92, three times. P18: a rule crashes both replicas | A1 to A4 |
| second-flood | P54: nobody is asked about a worse flood | A6 |
| revisions | P17, P31: 300 tokens leave the network unavailable for minutes | W9 |
| beyond | P72: once a segment is lost everywhere, proofs of its hour fail with `authority.json` | [New](bugs/x-proofs-after-a-lost-segment.md) |
| crowd, upgrade | Nothing of their own | |

## While the fixes were made

Each of the 41 drills also ran at least once on a commit with some of the fixes, with seeds 4461 to 4464. At 3460b1a5, 20 of 22 passed, and two fixes turned out to be partial:

- A18: if a dead replica's twin was paused for 3 s, `control-down` had not opened 17 s after the death (`attacks`, seed 4463). `partitions` also broke that rule at aa5e7e30.
- W14: a replica on an old disk that heard only two nodes as old gave a good token 401 for 15 s, while it called itself degraded (`grow-spares`, seed 4463). It did so at aa5e7e30 too.

Three rules were wrong about a correct system. A series that starts before an added subregion must be `unavailable` there. A backup cannot have an alarm that only a replica which reached nobody had raised.
And a replica that is still refilling over a narrow link must charge a silent slot next door too. Each exception is as narrow as its case.

## After the first fixes

A model that had written none of the code played all 41 drills at 3015ca59 with seed 5101, eight at a time, and then added rules and nine drills. In all that was 87 runs: 1,659 faults, 368,042 answers and 313,992 stream labels.
It saw no wrong `complete`, lost reading or missed flood.

| Promise | Breach | Drill | Bug |
|---|---|---|---|
| P72, P37 | Proofs fail, and no alarm opens, once history is lost with its list | beyond | [Fixed](bugs/x-proofs-after-a-lost-segment.md) |
| P77, P90 | `hosts apply` exits with 0 while moved nodes reach no radio | practice | Fixed |
| P34 | A store that is damaged twice stays down | damage | [Fixed](bugs/x-second-damage.md) |
| P49 | `control-down` takes 9 to 12 s if the twin restarts meanwhile | attacks | Narrowed to about 9 s |

One rule was wrong: it did not allow `control-down` to be part of a `node-down`. The machine's disk was full for a second, through no fault of Levee's. That spoiled five runs, which were played again.

## After most of the fixes

All 50 drills ran together at d9b79596 with seed 5201, on a heavily loaded machine: 896 faults and 218,407 answers. Four failed.

| Drill | Cause | Outcome |
|---|---|---|
| swamped | The recorder's test of itself, which doctors a watch's record, was wrong | Mended |
| attacks | A rule was wrong about a captured node's own failures | The rule is replaced, and the same record passes |
| revisions | The recorder could not read an Arrow reply | Mended, and the same record passes |
| second-flood | P41 broke once, while the whole machine stalled | Nothing changed |

They ran again at b18990da with seed 5301: 889 faults and 208,322 answers. One failed: `flapping` broke P99, which is [fixed](bugs/x-gap-forgotten-at-a-break.md).

Once more at fb85b96f, on a machine with a load of over 500, only 35 passed. Another model then starved its own clusters, and traced the breaches of P17, P31, P41, P100 and P103 to the checker's time limits. None was a wrong answer.

## With a rule for every promise

At a21f07da, with seed 6101, 49 of 50 drills passed. The one breach was [a bug](bugs/x-lists-by-a-fast-clock.md). A model that had written none of the code then added 27 drills, and rules for the 16 promises that had none. One of them found [another](bugs/x-new-chain-taken-for-a-wipe.md).

All 77 ran at f907041b with seed 6301: 1,140 faults, 336,091 answers and 323,988 stream labels. There was no wrong `complete`, lost reading or missed flood. Seven failed:

| Drill | Promise | Cause |
|---|---|---|
| known-sparse-cut | P4 | A known issue |
| known-lone-replica | P18 | A known issue |
| known-slow-boot, known-one-source | P27 | A known issue: changes are dated by a wrong source that the servers share |
| known-orphaned-alarm, stolen | P55 | A known issue: the alarm of a replica that is wiped or rekeyed |
| overlap | P18, P49 | Eight requests timed out, and a node was called down. Other checks overloaded the machine in just those minutes. Not traced further |

## With seed 7101

A model that had written none of the code played all 77 drills at b567b781, once: 1,137 faults, 338,067 answers and 341,774 stream labels. There was no wrong `complete`, lost reading or missed flood.
69 passed. The five `known-*` drills and `stolen` failed as above, and two for new causes. `overlap` passed.

It then added seven drills, and P105 to P130. The new drills ran at the same commit, with seeds 7102 to 7104.

| Promise | Breach | Drill | Outcome |
|---|---|---|---|
| P62 | A replica that has just started serves `/metrics` and `/v1/settings` to a revoked token, for up to 3 s on a satellite link. It serves `/debug/pprof/` too | revoked | [Fixed](bugs/x-woken-replica-takes-a-revoked-token.md). The drill passes at 82fc186f |
| P35 | A window that was `complete` gains a silent gap next door. With 30 sensors in 500 m and no fault, 5 of 285 parts did, and with 120 none of 876 | flapping, jammed | [A known issue](bugs/x-late-digest-widens-a-silence.md) |
| P29 | After its clock jumps, a node "can reach no backup" for over 3 s | storage-clocks | [Fixed](bugs/x-jump-leaves-no-backup.md). At 82fc186f none of 20 jumps cost over 0.8 s |

`contradict`, `digest-only`, `loggers`, `upgrade-first` (0.1.0) and `upgrade-second` (0.2.0) found nothing. Their first records broke rules that knew no second version of a slot, no truth without `km`, and no jam.
[Those rules were changed](replaced-tests.md#the-recorders-own-rules), as was `cheats`.

## With seed 7201

Another model that had written none of the code [tightened the rules](replaced-tests.md#their-second-reading), and played the 17 drills that the latest fixes touch most. Each verdict is under the tightened rules.
There was no wrong `complete`, lost reading or missed flood.

| Commit | Passed | Failed |
|---|---|---|
| abf77cf7 | `sparse-cut`, `jammed`, `contradict`, `cheats`, `flapping`, `shards`, `operator`, `practice`, `second-flood`, `upgrade-first` | |
| 652669f7 | `partitions`, `survivor`, `upgrade`, `revoked`, `moves`, `replaced` | `backup` |

`backup` broke P131. Its backup begins as a replica returns from a cut, and a danger that was open throughout got no `opened` after the restore, though it got `grew` 6 s later.
Another alarm's `opened` came under its old id, which a receiver drops, after the lost network had posted `closed`. A second run with that seed showed this one again, and not the first.

P105, P113, P115 to P117, P123, P128 and P131 now have rules. Checks in `second-flood`, `loggers` and `upgrade` now count under P106, P129 and P130. Each covers only a part of its promise.
The late digest did not show with this seed, so its own name in the verdict was tried only on doctored answers.

## With seed 7301

A model that had written none of the code played all 84 drills at b5c8d240: 1,179 faults, 379,145 answers and 348,457 stream labels. There was no wrong `complete`, lost reading or missed flood. Nine failed:

| Drill | Promise | Cause |
|---|---|---|
| droppers | P81 | [A bug](bugs/x-refusals-renew-their-excuse.md), which is open |
| disks, rekeys | P49 | The rules were wrong, and are [replaced](replaced-tests.md#after-the-last-fixes) |
| sparse-cut | | The recorder's test of itself was wrong |
| The four `known-*`, and stolen | P18, P27, P55, P70, P128 | Known issues |

## With seed 7401

Another such model played all 84 at 69ce0374, after the last fix: 1,205 faults, 380,863 answers and 264,371 stream labels. There was no wrong `complete`, lost reading or missed flood. Eight failed:

| Drill | Promise | Cause |
|---|---|---|
| lost-confirmation | P62 | [A bug](bugs/x-revision-on-a-dead-twin.md), which is open |
| sparse-cut | P17, P31 | [A lull of the radio](bugs/w19-radio-cut-in-a-sparse-network.md), now a known issue |
| contradict | P21 | A step's mean had a captured sensor's invented value. The model judged the rule wrong, since that for rows allows it. By the times of receipts, the true value was not yet stored. The rule is unchanged |
| The four `known-*`, and stolen | P18, P27, P55, P70, P128 | Known issues |

## With seed 8101

A model that had written none of the code played all 84 drills at abfed583, once, in 16 minutes: 1,204 faults, 380,835 answers and 294,589 stream labels. There was no wrong `complete`, lost reading or missed flood. Eight failed:

| Drill | Promise | Cause |
|---|---|---|
| leaders | P69 | A bug. A replica posted a stale `eased` after its twin's `closed`, and lost its disk before it could correct that. It repeated in 3 of 3 runs in which the posts came in that order, and in neither of two with the disk kept. At 18233cde the same steps end with `closed`, in 2 of 2 runs |
| contradict, digest-only | P21 | The rule was wrong. Both records pass its replacement |
| The four `known-*`, and stolen | P18, P27, P55, P70, P128 | Known issues |

### The rule for P21

It compared series and overviews with true values only. A captured sensor's invented value is alarming, so its batch is flushed at once, while the true one waits up to 3 s for the next.
The digests that a true report carries date its arrival, and the subregion's receipts date the batches:

| Seed | Receipt for the invented value | The true one arrives | The `complete` step | The subregion's next receipt |
|---|--:|--:|--:|--:|
| 7401 | +122.146 s | +122.156 s | +125.033 s | +125.206 s |
| 8101 | +251.234 s | +251.397 s | +253.373 s | +254.433 s |

So the true value was not yet stored. In `digest-only`, the sensor had kept it back, and its invented band was out of the overview's range.

Now each slot of a `complete` step or overview gives exactly one version, and not while the other is owed as a row. Count, lowest, highest and mean must fit one such choice.
That is stricter elsewhere: it checks an overview's lowest value, a step's figures where slots are excused, and that a step has no silent slot. It held 232,801 times in the 84 records, and notices five new ways of doctoring them.

### Fifteen new drills

They give P107 to P112, P114, P118 to P122 and P124 to P127 rules of their own. P132 to P139 are new, and all but P137 have one. At abfed583, with seed 8102, 14 pass.
`next-door` failed: its alarm came after 318 s, also with seed 8103, where the manual said 5 minutes. The code adds the `lag`. The manual now says so, and P138 and its rule were changed to match.
The first drafts of `carried` and `deaf-move` failed to bring about their faults. In `rejudged`, the recorder doctored away a flood that was under the scenario's only limit.

To see whether the new rules can fail, 13 of the drills were played against 0.3.0. Each broke at least one of them. No rule for P108, P111, P124, P132 or P136 has been seen to fail.

### A second reading of three changes

| Change | Finding |
|---|---|
| A faltering node's alarm may outlast the last repair (e1d6efed) | Looser only by the manual's two minutes and 5 s, after ten restarts, and the record must show the alarm closed. It does not ask whether that alarm gives faltering as its reason |
| A control process's alarm may be a joint one from an earlier fault (69ce0374) | As strict as the manual. The alarm must be open and name the process, and cannot have closed between the faults |
| A flood of under 11 readings is not doctored away (69ce0374) | No rule about Levee changes. Its comment takes the least count for 8, but half the drills have 6 or 7. That could only skip a self-test with 9 or 10 such readings |

## With seed 8201

A model that had written none of the code played all 99 drills at 421cc061, once, in 20 minutes: 1,291 faults, 442,696 answers and 291,632 stream labels. Seven failed, and a new rule found a wrong `complete` in seven records.

| Drill | Promise | Cause |
|---|---|---|
| Seven of the nine with a restore | P140 | A bug. The backup was dated up to 5 s late, so windows in those seconds were `complete`, even without the stored rows of spares that had just been enrolled. It is fixed by 9c098c46. At 37c1d304 a script that showed it passes, as do the eight of those drills that were played, all but `overlap` |
| unvouched | P18 | A bug. When both replicas start while all storage is out, one that lacks a few of its twin's batches waits for them, but refuses them until a storage node has told it the revisions. It gave 503 for 31 s. If it lacks some in most subregions, it still does after 150 s at 37c1d304. 0.3.0 is ready in 16 s |
| outlived | P31 | The manual has changed, and the rule is replaced |
| The four `known-*`, and stolen | P18, P27, P55, P70, P128 | Known issues |

`droppers`, `flapping`, `jammed`, `leaders` and `lost-confirmation` passed. P140 to P151 are new, and these rules have yet to have a second reading:

| Rule | Change |
|---|---|
| P31, labels return | After a restore, a part or step that reaches into the time from the backup to the network's first reply may be `unavailable`. A part must give that as its reason, and have no gap |
| P78 | New: no part outside that time gives that reason |
| P140 | New: no part or step in that time is `complete` |
| P141 | New: a replica that was stopped during a revocation, or wiped after it, serves that token nothing. It held 41,681 times in 50 records |
| P144 | New: after a replica's wipe, each alarm that stays open is announced again. It held 118 times in 31 records. No doctored record tests it |
| P35, P75 | A late digest's gap no longer has a name of its own in the verdict. It is a breach as before |

### A second reading of the changes with seed 8101

| Change | Finding |
|---|---|
| P21 (66c68c6a) | Stricter, but for a slot with two versions, where it allows what the rule for rows does. In 200,000 random cases with one version it accepted nothing that the old rule refused, and agreed with a search of all choices |
| New rules (ead16860) | None about Levee is looser. Only `rejudged` loses the self-test with a flood that has no alarm. The rule for P134 repeats P70's 5 minutes, so it cannot notice a smaller error |
| P138 (94b8b229) | **Looser, by 18 s.** 0.3.0's manual says 5 minutes too. The list has its first wording again, which `next-door` broke with 318.9 s. The drill keeps the later limit |

## With seed 8301

A run at `c9d4beff` shared its machine with other work, and the load passed 500 on 32 cores. So it says little about the rules that have a time in them.
42 drills passed, 51 failed and 6 were stopped. None showed a wrong `complete` or a lost reading, and most failures were not traced one by one.
It showed [a proof that did not verify](bugs/x-proof-while-a-log-is-unread.md) and [an id that was used twice](bugs/x-renewal-takes-an-old-id.md), and the same model found a further hole in [a lone replica's doubt](bugs/x-revision-on-a-dead-twin.md).

## With seed 61207

A model that had written none of the code played 89 drills, on builds from 99a11dcd to 87819bb6. After two fixes, 85 passed.

| Drill | Promise | Cause |
|---|---|---|
| Nine drills | P57 | A bug: a confirmed action stayed `pending`. [Fixed](bugs/x-listed-before-it-was-confirmed.md) |
| mixed | P17 | A bug: a healed replica waited for segments. [Fixed](bugs/segments-awaited-from-a-broken-link.md) |
| contradict | P81, P12 | A wrong `complete` for 2 s, after a captured sensor gave [two places for one slot](bugs/two-places-for-one-slot.md). Now a known issue |
| jammed | P35 | One answer had an extra gap, under 3 s after both control disks were wiped. The sensor's last fix was probably in a segment that had not been read yet |
| grow-faults | P78 | The rule ends the lost time at any shard's first reply, but each shard ends it at its own start. The rule is unchanged |
| repeats | | The recorder's test of itself assumes the default rules |
| shards | P18 | One 503 `overload`, 22 ms after four paused processes were resumed. A waking process's refusal was probably passed on. A later play, for the fix of P57, passed |

## With seed 61553

Another such model played all 100 drills at f89e2a7a, once, in 19 minutes, with a load of up to 44 on 32 cores: 1,275 faults, 455,899 answers and 302,247 stream labels. There was no wrong `complete`, lost reading or missed flood. Five failed:

| Drill | Promise | Cause |
|---|---|---|
| signs | P98 | A bug of 347f6152. When the sensors stop, each node gets a `node-down` alarm for hearing none. That passed for a wide outage, so no `clock` alarm said that data is kept. Such nodes no longer count, and the drill then passed with that seed. No other drill was played after that fix |
| cheats | P81 | The drill looked for a reason that e14dd3ab had reworded. It now looks for the new one. The record meets its other conditions |
| The three `known-*` | P18, P27, P70, P128 | Known issues |

The five drills that were left open with seed 61207 passed, but none of their causes has been removed.

### A second reading of four changes

| Change | Finding |
|---|---|
| The checker owes no action that was only ever `pending` (75e0502e) | **Looser**, by what the manual now allows. A campaign still wants each confirmed action, unmarked, at its end, but only the recorder limits how long the mark stays. No test of the checker has a pending action. The known issue's replacement is stricter |
| The ledger's tests of a silence after a digest (d44594c1) | Stricter about gaps, restarts and verifiers. **Looser** in one point: they passed without the margin of two periods above the floor. `TestAReadingIsKeptFromJustBeforeItExpires` restores that |
| The grace for a late danger counts a backlog's stretches (6d13b248) | Never more grace than just before it, and the same floods are owed. **Still looser** than 0.4.0's 75 s |
| P98 excepts a wide outage (347f6152) | **Looser.** In a shard of three, one dead node holds the `clock` alarm back for as long as it is dead, whatever else keeps the data |
| Any deletion counts as sealing getting on (be315e42) | **Looser**, and P98 does not say so. If one chain of a log is stuck while another is deleted, no `disk` alarm opens. It did before |

## With seed 63411

A model that had written none of the code played all 116 drills at 599d3a69, 14 at a time on 7 cores, in 51 minutes: 1,419 faults, 490,334 answers and 343,562 stream labels. There was no wrong `complete`, lost reading or missed flood. 101 passed.

Other work saturated the machine's one disk twice, for about three minutes and a minute and a half. A sync then took up to 1.6 s, and a restart up to 16 s. In the first spell the cores had no idle time either.

| Drill | Promise | Cause |
|---|---|---|
| border-leaders, captured-growth, pages, short-of-cpu, starved-site, tower | P23, P31, P41, P103, P190 | Sound nodes missed deadlines in the first spell |
| drowned, held-back, late, reminded | P41 | The same in the second |
| sealing | P18 | Two queries timed out in the second, as a token was added. See below |
| captured-growth, late-leaders | P18 | Eight 503 `overload`, each after a live shard had taken 1.5 to 3 s to answer another. Three came in the first spell. Five came before it, just after a tower's return, and why that shard was slow is not known |
| The three `known-*` | P18, P27, P70, P128 | Known issues |

To test that explanation, those twelve were played once more, with the same program and seed, on a quiet disk. All passed.

**A new revision waits for the disk, under the lock.** With each `fsync` of one replica delayed by 2 s, its slowest of 25 queries took 14 ms, and 4 s once its twin had added a token. 0.4.0 does the same, and storage nodes take revisions by the same call.
That breaks P171, and `levee fault slow` does not show it. It costs time only. A control process now adds a peer's tokens and rules in the background, still saved before they come into force: its slowest query took 23 ms.
Doing so for settings too made answers `unavailable` for a second, in two changes of six with 40 ms syncs, since no batch is read without them. So settings and revocations still wait under the lock, as a known issue.

**`sealing` had stopped altering segments.** It looked for Zstandard frames and found none in the new encoding, so the rule for P36 was never applied. It now finds segments by their keys, and fails if there are none. In the second play it altered 16, and passed.

### A second reading of eight changes

| Change | Finding |
|---|---|
| A node that has yet to be added is no way out of an outage (3cd0c905) | Right, but it also excused a subregion that had itself just begun. Tightened |
| One high reading may date a late alarm (81e59dc6) | The other alarm could be two minutes away, before or after. It must now show the subregion at that moment, and five cases must be refused |
| More time for a refill after a long outage (57f777d2) | The last refill got all of it, even if stuck or over. It now earns only the time for which a link is busy while the network has yet to recover |
| A poor site excuses a stream's old label (42166e42) | It did so beside any fault of any shard, and for a label in the future too. Now every replica of one of the stream's shards must be struck |
| The backup tests' dead shard hangs up at once (5946e517) | No test then had one that falls silent. One has again |
| A replica that is short of CPU may fail `/readyz` (99673c34) | All could at once. Now another of its shard must be ready |
| A rewriter on a lossy link may be `unavailable` once (f9c072a3) | The old test noticed a rewriter that signs for other heads, and the new ones did not. That one answer must now be for a late fetch |
| P36 has a longer round beyond 3,600 copies (5bdd5f31) | **Looser, and so is the product**, on purpose. The list has its first wording again, as has P99. A new test shows that the longer round reaches every copy |

The tightened rules failed none of 600 campaign seeds from 63411000, nor of 60 from 63412000 with `--outage 1h`. Four of those fail with the old rules too.
In 63411383 a false silence alarm opens as a long outage ends. In 63412018, 63412037 and 63412057, sealing is still behind on narrow links nine minutes after the outage.

## With seed 63977

A model that had written none of the code played all 125 drills at fba22b58, once, 38 at a time on 22 cores, in 23 minutes: 1,474 faults, 586,726 answers and 522,053 stream labels. The load reached 156, and the disk was quiet.
They showed no wrong `complete`, lost reading or missed flood. Five failed:

| Drill | Promise | Cause | Played again, unchanged |
|---|---|---|---|
| new-url | | The recorder's test of itself crashed. It kept only the first list of rules, which was degraded, 0.4 s after the start | Passed |
| slow-shard | P18 | The rule was wrong. One query by `km`, wholly in the starved shard, got 429. The rule took it to need all four shards, though it accepts that refusal for the same place by subregion | Failed on the same query |
| The three `known-*` | P18, P27, P70, P128 | Known issues | |

Both faults of the recorder are mended, and another model read the changes. The same records then pass.

One change to the product came later, for [stream ids from fast clocks](bugs/stream-ids-from-fast-clocks.md). None of the 125 drills had noticed that bug. These plays have the same seed:

| Program | Drills | Outcome |
|---|---|---|
| 7c5340bd | The four new `resume-*`, and 14 others on streams and clocks | All pass. Of 1,532 resumes in the new ones, none lacked an entry or said `missed` |
| fba22b58, before the fix | `resume-fast-boot`, `resume-fast-step` | They break P281, 88 and 89 times, so they do notice the bug |
| 0.4.0, then 7c5340bd | `upgrade` | Passes |

### A second reading of two changes

| Change | Finding |
|---|---|
| A stream's sum is compared with an answer of the same watermark (731c9f02) | As strict about the stream. Every answer must have the same rows, and the first with that watermark the same label and count. The label of an answer with an earlier watermark is no longer compared |
| Drills that resume from every id (3da4501f, 7c5340bd) | Sound, but they accept any `missed`, so a stream that always gave one would pass them. They go by what the replica knows, not by the truth |

## With seeds 64207 and 64811

A model that had written none of the code played every drill twice, 36 at a time on 20 cores, on a quiet disk. It added P365 to P379, and two drills for the second pass.
**That pass found one wrong `complete`,** in a stream's label. Neither showed a lost reading or a missed flood.

| Commit | Seed | Minutes | Passed | Faults | Answers | Stream labels |
|---|--:|--:|--:|--:|--:|--:|
| fc147cdd | 64207 | 23 | 125 of 129 | 1,597 | 567,390 | 536,459 |
| e238da5d | 64811 | 20 | 122 of 131 | 1,605 | 620,093 | 424,281 |

The three `known-*` drills failed in both. Each of these failed in one, and no rule was changed for any:

| Drill | Seed | Promise | Cause |
|---|--:|---|---|
| starved-site | 64811 | P3, P12 | [A bug](bugs/label-beyond-its-window.md), which 0.4.0's code has too. One label vouched for 102 ms that nothing had checked. The same model fixed it |
| narrow-site | 64811 | P191 | The poor site's alarm opened after 26 s, where the rule allows 20. It still called itself ready after 16 s. The other site answered throughout. Not traced further, and open. 2a5c0cf4 changed when a leader is left, between the two passes |
| sealing | 64811 | P35 | One replica still listed an old silent gap 0.9 s after its twin had dropped it, and dropped it 3 s after the twin. The `complete` was right, since the sensor was two subregions away. The twin had a batch of that sensor's late readings which this replica took only with the next batch, 2.9 s later. It had no receipt yet, and a primary's reply leaves out unconfirmed batches, so no query waited for it. [Fixed since](bugs/follower-dropped-a-late-batch.md) |
| leader-faults-satellite | 64811 | P63 | A revocation took 4.3 s. A reading from 2.9 s after its date, and 1.5 s before its confirmation, stayed a row. No later one did. Open |
| short-of-cpu | 64811 | P62 | A revoked token's stream was read for 6.6 s more. Its labels were arriving up to 7 s late, and the last was asked before the revocation. The record cannot tell whether the server or the recorder, with its 800 threads, was behind |
| sparse-cut | 64811 | P17, P31 | The known issue of a sparse subregion that reaches no sensor |
| droppers | 64207 | P81 | A `refusing-backup` node was named, and its own subregion `suspect`, which the manual's table did not allow. It refuses its neighbour's log, so it never adopted an alarming reading from there. That was a row after 2.2 s. With 16 sensors a subregion, this attacker gets an alarm in 8 of 100 simulations, and in 7 of 50 with 0.4.0. With no attacker, none of 80 does |

The fix of the label came after both passes. With it, only these drills were played again, once, with seed 64811, and passed: `early-watch`, `lossy-site`, `resume-fast-boot`, `resume-fast-step`, `slow-shard`, `slow-site`, `starved-site`.

### Two new drills

`tallies` lists alarms and actions with eight shards, under seven faults of a hub. `revisions-on-a-slow-disk` cuts a replica's power before it has saved a revocation.
Neither notices the bug that prompted it. The first, with the fix for [the hub's own tally](bugs/x-hub-vouched-for-itself.md) taken out, had only the breach below, which came before the hub could know of its cut. The second passes at a8ee8698.

The first draft of `tallies` wanted a note in other shards' lists at once, though the hub's twin had confirmed it only 18 ms after the hub was cut off. It came within 1.2 s, and the lists had no mark meanwhile.
The manual gives no such time, so that one note is now owed 8 s later. Another model read that change.

## A sample with seeds from 66100

A model played 43 drills in 50 plays, on three cores, with builds from d3aab1f2 to 97854672. It also wrote the one fix. There was no wrong `complete`, lost reading or missed flood, and no breach of the restored rules for P4 and P5.

| Earlier failure | Now |
|---|---|
| sealing, P35 | [A bug](bugs/follower-dropped-a-late-batch.md), reproduced in a test and fixed |
| narrow-site, P191 | Passes with seed 64811 and three others, since 46f86137. One run in three had failed, so that is weak evidence |
| droppers, leader-faults-satellite | Pass with the seeds that had failed, under their replaced rules |
| two-crests, which had timed out | Passes, in 648 s |

Six plays failed. The cores were shared with compilers and with campaigns of idle priority. The wrong guess was that those would yield: Linux's autogroups weigh priorities only within a terminal's group of processes.

| Drill | Promise | Cause | Played again, with the same seed and less beside it |
|---|---|---|---|
| unseen-floods, merges | P18, and P41 in the first | Refusals for overload, nearly all beside a compiler or tests | Passed |
| shards | P18, P41, P49 | The same | No |
| outages | P18, P31, P41 | The same. Probes took 389 ms | Failed, with 2 refusals where there had been 411. See below |
| short-of-cpu | P18, P23 | Three queries timed out, and storage nodes passed for down or behind for 11 s. Campaigns could use its one core too. Not decided | No core was free |

**A lagging shard outwaits the shard that asks it.** A process that lags gives a node's reply 30 times its lag beyond 10 ms as grace. Another shard waits only 1.2 s and three round trips, and then calls a ready replica overloaded.
So a lag of about 40 ms and a node that hangs make a 503 of what would be an `unavailable` part. One of the two refusals came just as five nodes were paused, and the other 4 s after they were resumed, with the cores 94 to 99% busy.
`TestAHungNodeInALaggingShardCostsOnlyThatShardsParts` shows the mechanism. The records have no lags, so they only fit it. The asker could send its deadline along, but a part would then be `unavailable` for load alone, against P23.

## With seed 66911

A model that had written none of the code played all 131 drills against a build of 38b78578, once: 1,614 faults, 631,703 answers and 485,148 stream labels. They ran 36 at a time on 28 cores, in 26 minutes, and then `short-of-cpu` on cores of its own.
There was no wrong `complete`, lost reading or missed flood. 125 passed, as did `upgrade` from 0.4.0. No rule was changed, and no failed drill was played again.

| Drill | Promise | Cause |
|---|---|---|
| leader-faults-satellite | P3 | [A bug](bugs/revoked-and-called-lost.md), fixed since by 29bbd5bc. A revoked sensor's gap had a false cause. See below |
| retention | P75 | The rule is stricter than the manual, [as before](replaced-tests.md#gaps-in-a-window-that-had-been-complete). 2 s after a pause of five minutes, a replica had yet to read subregion 3's log, and charged its silent slots to 4 too. It said `complete` again 4 s later |
| sparse-cut | P31 | The known issue of a sparse subregion that reaches no sensor |
| The three `known-*` | P18, P27, P70, P128 | Known issues |

**A reading that a revocation ignores was called `lost-in-transit`.** With one replica dead, a revocation took 4.7 s. The sensor took a reading 2.5 s into that, which had its receipt 1.2 s after the confirmation. Both control disks were wiped 5 s later.
That slot is rightly a gap. But to the drill's end, both replicas said that primary and backup had signed that it never reached them.
By reading, `takeDenial` takes any reply that matches the log for a denial, since the ledger has every authentic row of that log. That is untrue of a revoked sensor's rows.
Two shorter plays of 24 revocations each, one with no fault and one with a dead replica, did not reproduce it.

An earlier pass, at db5a70b6 with seed 66811, was interrupted after 31 drills had passed and `long-answers` had failed. Its past was finished before the drill could interrupt it, so [that step was replaced](replaced-tests.md#from-b88a1ca2-to-13ba4a67).

## With seed 66977

After the last fixes, a model that had written none of the code played all 131 drills against a build of 29bbd5bc, once: 1,581 faults, 609,668 answers and 476,683 stream labels. They ran 36 at a time on 28 cores, in 25 minutes, with `short-of-cpu` on four others.
There was no wrong `complete`, lost reading or missed danger alarm, but one silence alarm was late. 123 passed. No rule was changed, and no failed drill was played again.

| Drill | Promise | Cause |
|---|---|---|
| retention | P72 | A bug. As a replica woke from a pause longer than `retention`, it made a proof, labelled `unavailable`, that fails with `authority.json`: the evidence gives 41 more gaps. The proof has no sightings. By reading, `ExpiredSightings` goes by the ledger's floor, which probably lagged behind what had expired |
| contradict | P113 | A bug. After both control disks were wiped, an announced alarm became part of a new one. Later events had it in `includes` and the list had it as open, but no `merged` came in the drill's last 45 s |
| drowned | P50 | The late alarm. See below |
| drowned | P17 | After 70 sensors drowned, their node twice reached none by radio, for up to about 20 s. By their reported places the first time, none was in range. That is the known issue of a sparse subregion, but with 44 sensors left, where the README says under 40 |
| grow-faults | P27 | The rule is stricter than the manual. Just after its restart, a process listed a closed alarm as open, in a list marked `unreachable`. The rule held the next list, which was whole and right, to that one |
| revocations | P35 | The rule is stricter than the manual, [as before](replaced-tests.md#gaps-in-a-window-that-had-been-complete). As it woke from a pause, a replica had three gaps in subregion 4. The one traced was a reading taken in 3. It said `complete` 5 s later |
| The three `known-*` | P18, P27, P70, P128 | Known issues |

**A mass silence behind a dead node alarmed after 161 s, where the drill allows 82.** That was 79 s after the node's repair, until which `node-down` was open.
The drill kills 90 of the 100 sensors that began in subregion 6. But 31 of them had walked next door, so of the 88 then there, 59 died. By reading, `detourFallsShort` wants two thirds of the planned 100 where the detour loses reports.
The manual allows an alarm to wait for the repair. At 29bbd5bc it also said that the loss of nine tenths alarms at once, which holds only of those last heard in that subregion.

## Where the manual now promises less

These are its changes from 2a44dd6 to b567b781, besides the README's known issues. The saved list keeps the stronger wording.

| Promise | The manual now says |
|---|---|
| P17, P82 | A captured backup gets more than 12 s in three states. A cheat's debt keeps its subregion `unavailable` on and off after it is wiped |
| P27 | In an outage, an acknowledgement or note may get the earlier date of two clocks that differ, and other changes are refused |
| P34 | After its third damage, a store waits ten minutes for each rebuild |
| P37 | If the list of segments is lost too, the alarm names no hours, and none is marked `suspect` |
| P39 | A backlog behind tired relays never drains, and is discarded after four hours |
| P50 | A small cluster may take 5 minutes to alarm near an outage and for a while after it, and so may a third of a subregion whose node is out |
| P56 | Not each alarming reading is carried out. The figure for 21 to 30 subregions from a link fell from 98.6% to 75%, with a longer measurement |
| P61 | A wrong token gets 503 from a process that has just started or is cut off |
| P63 | Later readings that a replica showed before it heard of a revocation stay. Slots are excused only once the order has spread |
| P68, P69 | `closed`, `eased` and `acknowledged` wait while a shard nearby is dead. An event that was objected to comes out of order, where it had been dropped |
| P76, P90 | Settings and growth need every control process and most storage nodes, and one of two operators may be refused |
| P81 | `hide` is as `hide-batches` once it has logged batches that no control process took |
| P91 | A copy that 0.3.0 restored can pass for the real network. A survivor does not bring the readings of sensors that the backup lacks |
| P93 | `copies` gives a new batch 3 to 6 s to reach each holder |
| P100, P101 | A console that has to poll takes a little over 2 s. After a degraded reply the Go client waits 2 s or more for a better one |

Since then, a control process that hears only one storage node [needs no second one](bugs/x-lone-node-after-a-restart.md) before it trusts it.
A silence beside an outage takes the `lag` too (P138), a named token may get 503 after two failures (P62), and the time between a backup and its restore is `unavailable` where it has no gap (P31, P78).
With over 3,600 copies on a node the round of proofs grows, to 24 days at ten years (P36). Output of over a million readings is printed as it arrives (P99).

## What is still not checked

- No drill sends the messages of a captured node that the simulated attackers do not send.
- `upgrade-first` cuts the power 19 times in the servers' first 0.4 s, but cannot tell whether one cut fell within a migration. Neither new upgrade has a webhook before it.
- P85 is checked for four forms of file and nine doubtful ones. Barometers, zones and USGS files are not among them.
- P137, P142, P143, P145 to P147, P149 to P151, P232 to P235 and P369 to P379 have no rule. P141 has one only for revoked tokens, and P144 only for open alarms after a wipe. No drill reads `levee series --csv`.
- These parts of promises have none: readings that were sealed before they were judged (P108), what `grow` says of rules (P109), a minute of catching up (P110), a growth that broke off (P119), a removed replica's certificate (P120),
  a moved process that is not reached (P121), a copy's links and shares, and the lost network's directory (P122), a rebooted sensor's keys (P124), a live replica's word on settings (P126), ten minutes with no readings (P132), the console (P133), the status 1 (P136), and watches that poll or print JSON (P139).

## The campaign from 63900000

These failed at `fba22b58`, among the first thousand seeds. None had a wrong `complete`. They are [traced elsewhere](campaign-from-63900000.md).

| Seed | What failed |
|---|---|
| 63900273 | An `unavailable` part lacked an acknowledged reading, 11 minutes after every disk had been replaced over 256 kbit/s. The final check of all readings passed |
| 63900788 | 143 of the last 786 slots had not arrived in time. With no fault at all, 9% of its readings are late, and its relays are at their budget |
| 63900970 | A healthy part was `unavailable` 15 s after the other site turned poor |

## The campaign from 64900000

Five of 2,000 seeds failed at `2a5c0cf4`. Other models ran and traced them. The four that are open fail at `a8ee8698` too.

| Seed | What failed |
|---|---|
| 64900067 | A shard answered for a window from a clock that had crept ahead. [Fixed](bugs/window-from-a-clock-that-crept-ahead.md) |
| 64900035, 64900296 | The checker was wrong. A cut-off process took an enrolment and never confirmed it, and the slot lay before the confirmed repeat. The rule now excuses that, for a fault of the taker only |
| 64900397 | After a neighbour had swamped its log, a primary adopted overheard readings minutes late. They were in answers meanwhile |
| 64901170 | An `isolation` alarm opened 7 s after a site fell to 16 kbit/s with 20% loss. The checker was wrong: the poor site said so of itself, and the words were its twin's, which was cut off 31 s later |

## The campaign from 65000000

Six of about 3,000 seeds failed at `25d72119`. The last four all begin with an outage of an hour or more.

| Seed | What failed |
|---|---|
| 65000360 | A cut-off process set a window a minute ahead. [Fixed](bugs/answer-by-a-made-up-time.md) |
| 65000355 | The simulated client took a dead process's watermark to its twin. Fixed in the simulator |
| 65001139, 65001971 | Over a 600 ms link, with `seal_after: 1m`, copies were not back in time after a wipe. In the first the campaign then wiped further disks. An old row was missing from an `unavailable` part meanwhile. Fixed: [the first](bugs/reviews-starve-a-long-link.md), [the second](bugs/sealing-crowds-a-refill.md) |
| 65002043 | A confirmed acknowledgement was lost as the only control process and one of two storage nodes had their stores damaged 2 s apart. [Fixed](bugs/action-behind-a-backlog.md). Sealing was late too, which is [open](bugs/sealing-late-after-an-outage.md) |
| 65002339 | Only one replica had a row at the end. [Fixed](bugs/follower-dropped-a-late-batch.md) |

## The campaign from 66000000

One of 1,200 seeds failed at `d3aab1f2`, and one of 600 from 66200000 at `b3761ddd`. So did one of 30 others at `2b9ac56a`.

| Seed | What failed |
|---|---|
| 66000154 | Only one replica had a late row. [Fixed](bugs/follower-dropped-a-late-batch.md) |
| 66052028 | A `node-down` alarm stayed open for two minutes after its subregion was available again, since a wiped control process took its own catching up for part of a pattern. No answer was wrong, and no reading lost. [Fixed](storage-rules.md#when-that-alarm-closes) |
| 66200373 | The checker was wrong. A process that had moved took an enrolment, never confirmed it, and was wiped 2 s later. The rule held the empty disk to it |

## The campaigns from 66300000

The first, at `db5a70b6`, was interrupted after about 800 seeds, of which two failed. One of 2,000 from 66400000 failed at `13ba4a67`. None of the three had a wrong answer or lost a reading.

| Seed | What failed |
|---|---|
| 66300395 | The checker was wrong. It wanted a seal before its segment had ended. [Another model read the new rule](replaced-tests.md#from-b88a1ca2-to-13ba4a67) |
| 66300014 | An altered copy was reported 148 s late. A four-hour outage with `seal_after: 1m` had left thousands of copies, and 20 a second are checked. Open, and among the README's limits |
| 66401758 | The simulator was wrong. After replicas were removed and added again, a node had two calls to each, and each call ended the other, 60 times a second. So it never counted as a copy. A real node has one loop for each peer, as another model confirmed. My first guess was the slower offers |

## The campaign from 66500000

Five of 2,000 seeds failed at `29bbd5bc`, in 2.7 million answers under 55,973 faults and attackers. None had a wrong `complete`, a lost reading or a missed flood. All five are open, with no test but their seeds, and no cause is confirmed.

| Seed | What failed |
|---|---|
| 66500640 | Nine minutes after a node's 4.6 hours without power, it had yet to adopt a reading that a neighbour had logged. The reading was in answers. All three nodes had been out for four of those minutes |
| 66501042 | A slot that was 6 s old was listed as silent. A clock was 1.3 s slow, its process had just restarted, and the other site had just turned poor. It looks like [another replica's watermark](bugs/watermark-of-another-replica.md), whose fix is in `httpapi`, which the simulator does not run. It fails at `13ba4a67` too |
| 66501214 | A window ended 3.2 s after its answer came, by a clock that was creeping ahead while three of five nodes were cut off. Its watermark lay in the past. It fails at `13ba4a67` too |
| 66501447 | Minutes after the last fault, a healthy part was `unavailable`. With eight replicas and straggling messages, three of them in turn gave up all their nodes within a minute, two for 0.2 s. It passes at `13ba4a67`, so the [longer allowance](bugs/down-while-it-refills.md) at least moved the moments |
| 66501952 | Four minutes after a wipe on 256 kbit/s, with eight replicas, the subregion was available and its `node-down` alarm had yet to close |
