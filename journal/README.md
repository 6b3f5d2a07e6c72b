# The journal

Each file records one [bug](#bugs) or one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. The files describe the code as it was
when they were written. The [manual](../README.md#documentation) describes it as it is.

## Ten to read first

1. [One hash chain for each start of a storage node](one-chain-per-start.md). How a node can return with an old disk and never be taken for a cheat.
2. [One crossing for each thing](relayed-link.md). The argument for `complete`, and how a node's bytes fell to a seventh.
3. [Witnesses by window, in a bitmap over the roster](witness-encoding.md). What makes eight witnesses affordable on a battery.
4. [A watermark that follows the evidence](moving-watermark.md). Why an all-clear is seconds old instead of 18 s.
5. [Who pays for the guard](sleeping-radio.md). What it takes to last a year and still raise an alarm in a second.
6. [Asking whether anything is dropped, before asking who](whether-before-who.md). How relays that drop readings are found, however many share the work.
7. [Twelve false alarms that the bound did not prevent](false-alarms.md). A proven bound that failed in real weather, and why.
8. [One wrong control clock](wrong-clocks.md). Why no process trusts its own clock.
9. [Sealing history](sealing.md). How history shrinks thirtyfold and stays verifiable.
10. [A third search for wrong answers](third-search.md). Why directed reading finds the faults that random ones miss.

## Bugs

Each file says how its bug showed, the cause, the fix, its cost and its tests. The numbered ones were found in 0.3.0 by directed searches, which models made, unless the file says otherwise. What is left of a bug is among the [known issues](../docs/known-issues.md).
[The check of every promise](promise-check.md) has the runs on real processes, and [the cost of the fixes](cost-of-the-fixes.md) has the figures before and after.
- [Three drills of seed 64811](three-drills-of-64811.md): a link at its margin, and two faults of the recorder.

| Lost data, and a wrong `complete` | State |
|---|---|
| [L1: a restarted holder hid any log of over 16 chains](bugs/l01-restarted-holder-hides-log.md) | Fixed |
| [L2: a holder that had just returned counted as a copy](bugs/l02-copies-counted-too-soon.md) | Fixed |
| [L3: a late page of tips stood for a later listing](bugs/l03-stale-page-of-tips.md) | Fixed |
| [L4: a replica from before a growth passed over an added spare's readings](bugs/l04-replica-from-before-a-growth.md) | Fixed |
| [L5: a wiped holder stood in for one that had an enrolment](bugs/l05-enrolment-lost-with-a-wipe.md) | Fixed |
| [L6: a replica expired readings by a retention that had been lengthened](bugs/l06-stale-retention-deletes.md) | Fixed |
| [L7: ten seconds of slow clocks deleted batches that no segment stood for](bugs/l07-slow-boot-deletes-unsealed.md) | Fixed |
| [L8: lowering the replicas discarded the only copies of an action](bugs/l08-fewer-replicas.md) | Fixed |
| [L9: a copy restored for practice took over the real network](bugs/l09-practice-copy-takes-the-network.md) | Fixed |
| [L10: a survivor's horizon deleted what had been restored](bugs/l10-lost-era-horizon.md) | Fixed |
| [L11: the lost network's settings came back after a restore](bugs/l11-lost-networks-settings-come-back.md) | Fixed |
| [L12: an honest survivor was proven a cheat](bugs/l12-survivor-framed-after-restore.md) | Fixed |
| [L13: a backup lacked confirmed revocations and rules](bugs/l13-backup-misses-revocations.md) | Fixed |
| [L14: a backup from an older copy of the authority lacked whole shards](bugs/l14-backup-misses-added-shard.md) | Fixed |
| [L15: a restore that was killed could be started, with no readings](bugs/l15-broken-restore-starts-empty.md) | Fixed |
| [L16: a restore onto new control machines was empty](bugs/l16-restore-to-new-control-machines.md) | Fixed |
| [L17: two operators' changes of the plan displaced each other](bugs/l17-two-operators.md) | Fixed |
| [L18: a killed `grow` changed past answers](bugs/l18-killed-growth.md) | Fixed, but for a kill just before the keys are sent |
| [L19: readings that a cut-off primary had noted went to nobody else](bugs/l19-primarys-note-strands-readings.md) | Fixed |
| [L20: a confirmed token was lost with the control disks](bugs/l20-revision-on-control-disks-only.md) | Fixed |

| Clocks | State |
|---|---|
| [C1: a control machine that was suspended answered for an old window](bugs/c01-suspended-control.md) | Fixed |
| [C2: in an outage, one node's wrong clock stopped every query and a flood's alarm](bugs/c02-lone-node-wrong-clock.md) | Fixed in part |
| [C3: one node that shared its error kept a wrong control clock in step](bugs/c03-clock-tie.md) | Fixed; open for servers that sleep together |
| [C4: reports that were sent again vouched for a slow clock](bugs/c04-resent-reports-look-prompt.md) | Fixed |
| [C5: changes were dated by a clock that nobody had checked](bugs/c05-changes-dated-by-an-unchecked-clock.md) | Fixed in part |
| [C6: a storage node's clock hid a pause, and so a cut from the radio](bugs/c06-pause-hidden-by-clock.md) | Fixed |

| Missed floods and wrong alarms | State |
|---|---|
| [A1: rules were confirmed, and then ignored](bugs/a01-confirmed-rules-ignored.md) | Fixed |
| [A2: added subregions had no rules](bugs/a02-added-subregions-have-no-rules.md) | Fixed in part |
| [A3: a rule crashed every control process](bugs/a03-rule-that-crashes.md) | Fixed |
| [A4: `rules apply` dropped unknown keys](bugs/a04-rules-file-drops-keys.md) | Fixed |
| [A5: a flood under the wrong rules was never judged again](bugs/a05-flood-under-void-rules.md) | Fixed |
| [A6: A new flood under an acknowledged alarm asked nobody](bugs/a06-new-danger-under-acknowledged-alarm.md) | Fixed |
| [A7: Sensors drowned after a silence alarm was cleared, and none opened](bugs/a07-silence-after-a-clear.md) | Fixed |
| [A8: No silence was judged while most of a shard's nodes were out](bugs/a08-silence-beside-a-large-outage.md) | Fixed |
| [A9: A node that stalled for moments muted every silence alarm](bugs/a09-stalling-node-mutes-silence.md) | Fixed |
| [A10: One captured node at an outage's edge stopped the carrying](bugs/a10-captured-node-ends-trains.md) | Fixed |
| [A11: sensors that dated a report ahead made a live flood late](bugs/a11-sensors-dated-ahead.md) | Fixed |
| [A12: Half of a subregion drowned behind a dead node, with no alarm](bugs/a12-drowning-behind-a-dead-node.md) | Fixed |
| [A13: a replaced control machine had no webhook](bugs/a13-webhook-lost-with-a-replica.md) | Fixed |
| [A14: after a withdrawn clear, the webhook's last word was `closed`](bugs/a14-webhook-after-withdrawal.md) | Fixed; open for an alarm that only a lost disk had |
| [A15: A late alarm for two crests could not be acknowledged or cleared](bugs/a15-late-alarm-never-closes.md) | Fixed |
| [A16: One late finding made a whole alarm late](bugs/a16-late-finding-makes-all-late.md) | Fixed |
| [A17: an announced alarm never ended, and an id passed to another alarm](bugs/a17-orphans-and-reused-ids.md) | Fixed |
| [A18: `control-down` closed for a dead process, or opened late or never](bugs/a18-control-down.md) | Fixed |
| [A19: honest floods raised misbehaviour alarms](bugs/a19-honest-floods-accused.md) | Fixed |
| [A19: an event that the receiver objected to was dropped](bugs/a19-refused-event-dropped.md) | Fixed |

| Captured nodes, and strangers | State |
|---|---|
| [N1: bands dated years ahead stalled every replica](bugs/n01-bands-dated-ahead.md) | Fixed |
| [N2: a revoked sensor kept its subregion from ever being complete](bugs/n02-revoked-sensor-dated-ahead.md) | Fixed |
| [N3: one node's replies hung both replicas](bugs/n03-replies-that-name-many-logs.md) | Fixed |
| [N4: unasked batches made distant nodes seem down](bugs/n04-unasked-batches.md) | Fixed |
| [N5: tips took memory without bound](bugs/n05-tips-without-bound.md) | Fixed |
| [N6: a backup kept its neighbours `unavailable` without end](bugs/n06-backup-holds-neighbours.md) | Fixed in part |
| [N7: a primary made its honest backups seem down](bugs/n07-primary-drowns-backups.md) | Fixed |
| [N8: padded replies to challenges filled honest disks](bugs/n08-padded-replies.md) | Fixed |
| [N9: a captured primary escaped its ration](bugs/n09-ration-escaped.md) | Fixed |
| [N10: a removed replica kept an operator's rights](bugs/n10-removed-replica.md) | Fixed |
| [N11: callers with no token who never read locked the operator out](bugs/n11-unread-responses.md) | Fixed |
| [N12: each report from a sealed hour had a whole segment decoded](bugs/n12-old-reports-decode-segments.md) | Fixed |
| [N13: one captured backup kept receipts from its neighbour's sensors](bugs/n13-backup-stops-receipts.md) | Fixed |
| [N14: a captured sensor spoiled honest proofs, and junk swelled them](bugs/n14-captured-sensor-spoils-proofs.md) | Fixed; open for a slot's 33rd version |
| [N15: flapping vitals filled the office log](bugs/n15-flapping-vitals.md) | Fixed |
| [N16: a rebooted sensor took a replaced key, and a node could aim its packets at a stranger](bugs/n16-old-keys-and-false-addresses.md) | Fixed, once the rekeyed node is back |

| Other wrong answers, and dead ends | State |
|---|---|
| [W1: a series ignored carried digests](bugs/w01-carried-in-series.md) | Fixed |
| [W2: lists that lacked actions and alarms claimed to be whole](bugs/w02-short-lists-look-whole.md) | Fixed in part |
| [W3: a cut-off replica gave its own blindness as the truth](bugs/w03-cut-off-replica-calls-all-silent.md) | Fixed |
| [W4: stored readings were called lost in transit](bugs/w04-stored-reading-called-lost.md) | Fixed |
| [W5: a stream missed late readings that came sealed, or during its break](bugs/w05-stream-misses-late-readings.md) | Fixed |
| [W6: `km` left out withheld gaps](bugs/w06-km-leaves-out-withheld-gaps.md) | Fixed |
| [W7: logger files were misread in silence](bugs/w07-logger-files-misread.md) | Fixed |
| [W8: jitter starved a narrow link](bugs/w08-jitter-starves-the-link.md) | Fixed |
| [W9: a run of revisions made the whole network unavailable](bugs/w09-run-of-revisions.md) | Fixed |
| [W10: a replica that was cut from storage called healthy subregions `unavailable`](bugs/w10-replica-without-links.md) | Fixed |
| [W11: a copy lost its turn in the round of checks](bugs/w11-review-skips-copy.md) | Fixed |
| [W12: three dead ends after a change of the network](bugs/w12-dead-ends.md) | Fixed |
| [W13: an added subregion had gaps from before it began](bugs/w13-gaps-before-a-subregion-began.md) | Fixed |
| [W14: a replica on an empty disk called a good token wrong](bugs/w14-good-token-refused-after-a-start.md) | Fixed |
| [W14: a stream over another shard's distant node was refused as overloaded](bugs/w14-stream-over-distant-shard.md) | Fixed |
| [W15: `--watch` skipped a second silence, and `--to` could mean tomorrow](bugs/w15-watch-and-to.md) | Fixed |
| [W16: the console showed old things as present, and went blind after growth](bugs/w16-console-shows-old-as-present.md) | Fixed, but the page may connect to any host |
| [W17: carrying was measured only while the relays' budgets were fresh](bugs/w17-carrying-measured-too-briefly.md) | Fixed |
| [W18: a replica never got the carried digests that it had missed](bugs/w18-carried-digests-missed.md) | Fixed |
| [A digest that went into a dying link was never passed on again](bugs/digest-lost-in-a-dying-link.md) | Fixed, unless the node restarts |
| [W18: a cell's distance could lie in the next cell](bugs/w18-cell-of-a-km.md) | Fixed |
| [W19: many masking relays hide for longer among lost reports](bugs/w19-many-relays-among-lost-reports.md) | Open |
| [W19: a radio cut showed late in a sparse network](bugs/w19-radio-cut-in-a-sparse-network.md) | Fixed in part |
| [A node reached no sensor for 20 s, with no fault](bugs/lull-in-the-flapping-drill.md) | Traced to a lull in a sparse subregion. Open |

| Tests and checks | State |
|---|---|
| [T1: `hosts apply` ended before the moved node had its copies](bugs/t01-machines-change-under-load.md) | Fixed |
| [T2: the checkers excused too much](bugs/t02-checkers-excuse-too-much.md) | Fixed in part |
| [T3: `wipe` and `rollback` were kinder than a lost disk](bugs/t03-faults-kinder-than-disks.md) | Fixed |
| [T4: the campaign could not see most of the known bugs](bugs/t04-campaign-blind-spots.md) | Fixed in part |
| [T5: twelve older seeds still failed](bugs/t05-old-failing-seeds.md) | Fixed in part |
| [T6: stale stream labels after a long power cut](bugs/t06-stale-labels-under-load.md) | Not a bug of Levee's |
| [T7: a hole in a replayed file failed the check](bugs/t07-hole-in-a-logger-file.md) | Fixed |

| Found while the others were fixed | State |
|---|---|
| [The campaign missed readings of a levee that was still split](bugs/x-a-levee-that-stayed-split.md) | Fixed |
| [A surviving machine that an earlier restore had added could not join](bugs/x-added-survivor-refused.md) | Fixed |
| [A stretch's list showed only a part of an alarm](bugs/x-alarm-cut-at-a-shard.md) | Fixed |
| [An altered copy was repaired, and nobody was told](bugs/x-altered-copy-untold.md) | Fixed |
| [A subregion stayed unavailable after an attack had overlapped a cut](bugs/x-attacker-skips-unpushed-batches.md) | Fixed |
| [A backup from an older copy on one machine was refused with the wrong advice](bugs/x-backup-from-an-older-copy-advice.md) | Fixed |
| [A backup could take one shard's store for another's](bugs/x-backup-of-the-wrong-shard.md) | Fixed |
| [`backup` exited with 0 for a backup that `restore` refused](bugs/x-backup-without-a-scenario.md) | Fixed |
| [The backup's `network.json` did not catch up in a restored network](bugs/x-backups-manifest-after-a-restore.md) | Fixed |
| [An alarm on a border closed for missing data](bugs/x-border-alarm-closed.md) | Fixed |
| [A boil on the border of a stretch with its own limit raised no alarm](bugs/x-border-between-two-rules.md) | Fixed |
| [A boil on a border grew unasked on its smaller side](bugs/x-border-growth-unseen.md) | Fixed |
| [Relays spent their budgets on stale courses, and had none for the backlog](bugs/x-budgets-spent-on-stale-courses.md) | Fixed in part |
| [Four campaign seeds that missed a record or an alarm](bugs/x-campaign-records.md) | Fixed |
| [Four seeds of a fresh campaign](bugs/x-campaign-windows.md) | Fixed in part |
| [A simulated captured node was never audited after a restore](bugs/x-captured-node-after-a-restore.md) | Fixed |
| [In an outage, a boil on a border raised no alarm](bugs/x-carried-boil-on-a-border.md) | Fixed |
| [A flood during an outage raised no alarm if its own shard was away](bugs/x-carried-digests-of-another-shard.md) | Fixed |
| [One carried reading made the dead count as calm](bugs/x-carried-reading-thins-a-share.md) | Fixed |
| [On one machine, a certificate for its public name cut the shards from each other](bugs/x-certificate-for-a-public-name.md) | Fixed |
| [A replica that woke carried out a change that had been overtaken](bugs/x-change-carried-out-on-waking.md) | Fixed |
| [Making a rule stricter closed its alarm, with the sensors drowned](bugs/x-changed-rule-closes-alarm.md) | Fixed |
| [A backup that claimed only at the heartbeat kept a neighbour `unavailable`](bugs/x-claim-timed-for-the-heartbeat.md) | Fixed |
| [Clocks that stepped back together gave old windows as `complete`](bugs/x-clocks-step-back-together.md) | Fixed |
| [Listing a backup's machines spoilt the backup](bugs/x-command-changes-a-backup.md) | Fixed |
| [A survivor made a window `complete` without the sensors that its network had added](bugs/x-complete-without-a-lost-growth.md) | Fixed |
| [The console believed a label however late it came](bugs/x-console-believes-late-labels.md) | Fixed |
| [The console repeated a refused action under the same id](bugs/x-console-keeps-a-refused-id.md) | Fixed |
| [In a wide outage, the console stayed on a blind replica](bugs/x-console-stays-on-a-blind-replica.md) | Fixed |
| [The console said "No contact" while an unfit process answered](bugs/x-console-stays-on-a-dead-process.md) | Fixed |
| [The console's test could follow a living sensor, and wait for it to be silent](bugs/x-console-test-follows-a-living-sensor.md) | Fixed |
| [A node that had kept restarting stayed `unavailable` for minutes](bugs/x-crash-loop-debt.md) | Fixed, but a loop can delay a silence alarm, and a very fast one raise a false one |
| [In an outage the right replica dated by its slow peer, and refused acknowledgements](bugs/x-dated-by-the-slow-peer.md) | Fixed; open if a token ends between the two clocks' times |
| [Over a slow link the client kept a cut-off replica's reply](bugs/x-degraded-reply-over-a-slow-link.md) | Fixed |
| [Growth added a subregion that its radio could not serve, and said nothing](bugs/x-dense-growth.md) | Fixed |
| [The doubt about a captured sensor ended where the backlog stood](bugs/x-doubt-ends-in-the-backlog.md) | Fixed |
| [A band that the ledger had dropped kept a log from being sealed](bugs/x-dropped-band-stops-sealing.md) | Fixed |
| [A practice copy that an earlier release had restored could give the real network orders](bugs/x-earlier-practice-copy.md) | Fixed in part |
| [Rules that a stalled replica had taken replaced later ones](bugs/x-earlier-rules-win-a-tie.md) | Fixed |
| [An edit of the rules hid growth under a rule that stood unmet](bugs/x-edit-hides-unmet-growth.md) | Fixed |
| [Void rules closed a hidden danger for good, and an edit held a calm one open](bugs/x-edits-held-to-one-rule.md) | Fixed |
| [A failed measurement in a logger file was no gap if a status stood beside it](bugs/x-empty-cell-beside-a-status.md) | Fixed; open for a time that is torn to another on the step |
| [A retirement overrode the enrolment that came after it](bugs/x-enrolment-before-its-retirement.md) | Fixed |
| [Every replica that was left gave 503, though none knew better](bugs/x-every-replica-sends-clients-on.md) | Fixed |
| [Evidence was empty for a sensor that had walked into another shard](bugs/x-evidence-in-another-shard.md) | Fixed |
| [A logger's failed 0 was read, if the failure stood outside its column of status](bugs/x-failed-zero-beside-a-message.md) | Fixed |
| [A primary that feigned restarts dropped alarming readings with no alarm](bugs/x-feigned-restarts-mute-the-detector.md) | Fixed in part |
| [After a long stop, a second flood hid under the first one's acknowledgement](bugs/x-flood-after-a-long-stop.md) | Fixed |
| [A flood waited for a starting process to catch up](bugs/x-flood-behind-a-slow-start.md) | Fixed in part |
| [An alarm about a control process was called `node-down`](bugs/alarm-kept-a-recovered-kind.md) | Fixed |
| [A flood that ends just before its backlog arrives asks twice](bugs/flood-and-its-backlog-ask-twice.md) | No bug |
| [A shard that could not tell the time kept its flood to itself](bugs/x-flood-behind-an-unchecked-clock.md) | Fixed |
| [After a restore, a new flood hid under the backup's alarm](bugs/x-flood-under-the-backups-alarm.md) | Fixed |
| [The console gave a followed sensor's old state as its present one](bugs/x-followed-sensor-shown-as-present.md) | Fixed |
| [A follower kept a claim that its leader had seen withdrawn](bugs/x-follower-keeps-withdrawn-claim.md) | Fixed |
| [A disk that was full at a store's first start was taken for damage](bugs/x-full-disk-at-first-start.md) | Fixed |
| [After two breaks, a watch neither printed a late reading nor said to ask for it](bugs/x-gap-forgotten-at-a-break.md) | Fixed |
| [A replica with a slow clock exported old pressures](bugs/x-gauges-by-a-wrong-clock.md) | Fixed |
| [A subregion that was added again after the survivors had joined never got its copies](bugs/x-growth-after-the-survivors.md) | Fixed |
| [`grow` and `hosts apply` at once left a node on a removed machine](bugs/x-growth-during-a-change-of-machines.md) | Fixed |
| [The simulator let a growth be taken by the process that it added](bugs/x-growth-taken-by-its-own-process.md) | Fixed |
| [A healthy replica marked its lists, and the client kept the cut-off replica's](bugs/x-healthy-replica-marks-lists.md) | Fixed |
| [A replica on a new disk forgot that a spare had been heard](bugs/x-heard-spare-forgotten.md) | Fixed |
| [After a jump of its clock, a node said for seconds that it could reach no backup](bugs/x-jump-leaves-no-backup.md) | Fixed |
| [A Go query with `Last` and `To` was answered for another window](bugs/x-last-with-to-in-go.md) | Fixed |
| [A replica's stale last word stood at the webhook once it had lost its disk](bugs/x-last-word-lost-with-a-disk.md) | Fixed |
| [A late danger alarm was level 0 in the metrics](bugs/x-late-alarm-has-no-level.md) | Fixed |
| [Alarms were late after a clock that had crept ahead was put right](bugs/x-late-alarms-after-a-creep.md) | Fixed |
| [A late boil between two acknowledged ones asked nobody](bugs/x-late-boil-between-two.md) | Fixed |
| [A second boil that was a little late asked nobody if it met another rule](bugs/x-late-boil-of-another-rule.md) | Fixed |
| [A part that was `complete` gained a silent gap when a late digest came](bugs/x-late-digest-widens-a-silence.md) | Fixed, but for a slow sensor with hundreds of digests and no reading |
| [Late growth on a border boil's far side asked nobody while its rule stood unmet](bugs/x-late-growth-across-a-border-unmet.md) | Fixed |
| [An action was listed before it was confirmed, and went with its only disk](bugs/x-listed-before-it-was-confirmed.md) | Fixed; open for what a replica fetches |
| [A fast clock hid recent actions and closed alarms](bugs/x-lists-by-a-fast-clock.md) | Fixed |
| [A lock was still held after it had been closed](bugs/x-lock-held-by-a-child.md) | Fixed |
| [A storage node did not start while its killed predecessor still had the lock](bugs/x-lock-of-a-dying-process.md) | Fixed |
| [A rotation or rekey from an older copy of the authority replaced nothing](bugs/x-lockout-replaces-nothing.md) | Fixed |
| [A logger's -9999.9 and 9999 were read as measurements](bugs/x-logger-codes.md) | Fixed; open for a code among values near it |
| [A logger's failed rows were read, and a code in rows out of order](bugs/logger-failed-rows-read.md) | Fixed in part |
| [What a logger file said below its first rows was passed over](bugs/x-logger-file-changes-below-its-first-rows.md) | Fixed |
| [After a restart in a wide outage, the one node that was left was ignored](bugs/x-lone-node-after-a-restart.md) | Fixed, but a lone rekeyed node's thief can be believed |
| [In a wide outage, a cut-off replica's empty reply was preferred](bugs/x-lonely-replica-preferred.md) | Fixed |
| [A rule with a long `within` did not cross borders](bugs/x-long-within.md) | Fixed |
| [A lost network's control folder was accepted if it had no revisions](bugs/x-lost-control-folder-without-revisions.md) | Fixed |
| [A survivor brought back the lost network's retirements and acknowledgements](bugs/x-lost-networks-actions.md) | Fixed |
| [The lost network's moves bound the restored one](bugs/x-lost-networks-moves.md) | Fixed |
| [Five lost packets called a healthy node down](bugs/x-lost-probes-call-a-node-down.md) | Fixed; open at 10% loss |
| [The webhook was not told that an alarm had eased](bugs/x-lowered-rule-untold.md) | Fixed |
| [A replica was moved to a machine that part of storage could not reach](bugs/x-move-loses-a-link.md) | Fixed |
| [A move to a machine that was cut off never ended, and could not be undone](bugs/x-move-to-a-cut-off-machine.md) | Fixed |
| [`hosts apply` succeeded though the moved nodes could not serve](bugs/x-move-to-a-machine-that-cannot-serve.md) | Fixed |
| [Empty replicas took a primary's new chain for a lost disk](bugs/x-new-chain-taken-for-a-wipe.md) | Fixed |
| [A replica on a new disk closed the alarm for sensors that were still dead](bugs/x-new-disk-closes-a-silence.md) | Fixed |
| [A stretch's report lacked notes about it](bugs/x-notes-in-another-shard.md) | Fixed |
| [An old ask about huge values hid growth in a backlog](bugs/x-old-ask-hides-late-growth.md) | Fixed |
| [Old bands kept new gaps from their challenge](bugs/x-old-bands-starve-challenges.md) | Fixed |
| [Four commands printed a cut-off replica's state as the present](bugs/x-old-settings-shown-as-present.md) | Fixed |
| [An older copy of the authority listed too few nodes](bugs/x-older-copy-lists-too-few-nodes.md) | Fixed |
| [One node's packet made every subregion `unavailable`](bugs/x-one-packet-releases-megabytes.md) | Fixed |
| [The log listed an enrolment before the retirement that it ended](bugs/x-orders-logged-out-of-turn.md) | Fixed |
| [A moisture alarm next door hid a border boil's growth](bugs/x-other-alarm-hides-border-growth.md) | Fixed |
| [After a second restore, floods that were over were posted again](bugs/x-past-alarms-after-a-second-restore.md) | Fixed |
| [Three sensors drowned side by side, and no alarm opened](bugs/x-patch-with-guessed-places.md) | Fixed |
| [One sensor's huge value kept a growing flood from asking again](bugs/x-peak-out-of-reach.md) | Fixed; open where liars claim the flood's own place |
| [`--watch` left a label standing for 16 s](bugs/x-polling-watch.md) | Fixed |
| [A machine that was started just after a kill failed for its own port](bugs/x-port-of-a-dying-process.md) | Fixed |
| [A captured primary could have its honest backup disbelieved](bugs/x-primary-outruns-its-backup.md) | Fixed |
| [An honest proof failed, for want of a band beside its window](bugs/x-proof-lacks-a-band-beside-its-window.md) | Fixed |
| [Beside an outage, an honest proof failed `levee verify`](bugs/x-proof-lacks-a-far-log.md) | Fixed |
| [A replica that was still reading the logs signed a proof that did not verify](bugs/x-proof-while-a-log-is-unread.md) | Fixed |
| [A proof failed the full check if one shard was cut off while a reading was withheld in the next](bugs/x-proof-with-a-cut-off-shard.md) | Fixed |
| [A proof verified with a zero removed, added or made null](bugs/x-proof-without-its-zeros.md) | Fixed |
| [Proofs of an hour whose segment is lost everywhere fail the full check](bugs/x-proofs-after-a-lost-segment.md) | Fixed |
| [Proofs failed for readings that an earlier release's horizon let go](bugs/x-proofs-after-earlier-horizons.md) | Fixed |
| [A primary's own refusals kept its excuse alive](bugs/x-refusals-renew-their-excuse.md) | Fixed, but an honest primary could be accused |
| [A rekey after a restore shut the survivors' readings out](bugs/x-rekey-before-the-survivors.md) | Fixed |
| [After a repeated rekey, the runbook left the node's survivor locked out](bugs/x-rekeyed-survivor-locked-out.md) | Fixed |
| [Another instrument's `ERR` cut hours of gaps into a logger's record](bugs/x-remark-just-before-a-measurement.md) | Fixed |
| [An alarm that began with another's renewal took an older alarm's id](bugs/x-renewal-takes-an-old-id.md) | Fixed |
| [An alarm that late readings opened again was not told as `opened`](bugs/x-reopened-alarm-untold.md) | Fixed |
| [A proof verified after its rows were reordered](bugs/x-reordered-proof.md) | Fixed |
| [A second `--sensors` or `--km` dropped the first, and the answer was `complete`](bugs/x-repeated-flag.md) | Fixed |
| [Repeats of many orders kept a narrow link full for good](bugs/x-repeated-orders-filled-a-link.md) | Fixed |
| [A repeated request covered what had come since](bugs/x-repeated-request.md) | Fixed |
| [A repeated request brought a revoked token back](bugs/x-repeated-token-request.md) | Fixed |
| [A replica that could not reach another shard hid its flood, and no client moved on](bugs/x-replica-severed-from-a-shard.md) | Fixed |
| [A replica that started in an outage waited for readings that it refused itself](bugs/x-replica-waits-for-what-it-refuses.md) | Fixed |
| [The report said that nobody watched while a replica had](bugs/x-report-blames-a-lost-record.md) | Fixed |
| [A report from 1970 covered only the last 12 hours](bugs/x-report-from-1970.md) | Fixed |
| [In an outage, a restart let a second flood pass under the first one's acknowledgement](bugs/x-restart-forgets-a-quiet.md) | Fixed |
| [A restart moved a token's end later, and its thief kept a token](bugs/x-restart-moves-an-ending.md) | Fixed in part |
| [A restart undid the clear of a silence alarm](bugs/x-restart-undoes-a-clear.md) | Fixed |
| [Restarts of other control processes ran up a cheat's debt](bugs/x-restarts-ran-up-a-debt.md) | Fixed |
| [A restored network could not be brought up on wholly new machines](bugs/x-restore-to-wholly-new-machines.md) | Fixed |
| [A restore under a wrong clock left a new flood under the backup's acknowledgement](bugs/x-restore-under-a-wrong-clock.md) | Fixed |
| [A retired sensor's backlog in a stream's break was neither sent nor missed](bugs/x-retired-backlog-in-a-break.md) | Fixed |
| [A flood among retired sensors raised no alarm during an outage](bugs/x-retired-sensors-carried-readings.md) | Fixed |
| [A place whose sensors were all retired was shown as calm](bugs/x-retired-sensors-shown-as-calm.md) | Fixed |
| [A wiped replica took a token that only its dead twin knew to be revoked](bugs/x-revision-on-a-dead-twin.md) | Fixed |
| [One sensor's failure skipped the rest of the command](bugs/one-sensors-failure-skipped-the-rest.md) | Fixed |
| [A revoked sensor's rows hung on one batch that no backup had](bugs/x-revocation-names-a-lost-batch.md) | Fixed |
| [A revocation that one replica alone knew took a row back](bugs/x-revocation-takes-a-row-back.md) | Fixed in part |
| [A lost network's revocation took back the rows of another sensor](bugs/x-revoked-id-given-out-again.md) | Fixed; open if no disk knows of the revocation |
| [A survivor brought back no unsealed reading of a revoked sensor](bugs/x-revoked-sensor-and-survivors.md) | Fixed |
| [The simulated log rewriter left its subregion `unavailable`](bugs/x-rewriter-unavailable.md) | Fixed |
| [A rise rule that took a warning's name made it an action](bugs/x-rise-rule-promotes-a-steady-danger.md) | Fixed |
| [A process that had been away lacked the rows of a subregion whose holders were out](bugs/x-rows-while-the-holders-are-out.md) | Fixed |
| [A rule that took another's name lowered or closed its alarm](bugs/x-rule-takes-anothers-name.md) | Fixed |
| [A rotation took a running network for a stopped one, and locked nobody out](bugs/x-running-network-taken-for-stopped.md) | Fixed |
| [A late flood that was sealed before it was judged raised no alarm](bugs/x-sealed-before-it-was-judged.md) | Fixed |
| [Processes that sealed at once made a node on a narrow link look dead](bugs/x-sealers-crowd-a-narrow-link.md) | Fixed |
| [A store that was damaged twice stayed down](bugs/x-second-damage.md) | Fixed |
| [`sensors revoke` did not say which control processes lacked the order](bugs/x-sensors-revoke-names-nobody.md) | Fixed |
| [A replica that could not reach another shard sent clients away from its own flood](bugs/x-sent-away-from-its-own-flood.md) | Fixed |
| [After a growth a series was unavailable where the same query was complete](bugs/x-series-after-a-growth.md) | Fixed |
| [A clock that stood for just under 4 s gave `complete` for an old window](bugs/x-short-stop-old-window.md) | Fixed |
| [A danger closed between two slots of its drowned sensor](bugs/x-short-window-closes-a-danger.md) | Fixed |
| [Nodes that had just been cut off raised a silence alarm](bugs/x-silence-after-the-last-reply.md) | Fixed |
| [A node that was only cut off raised a silence alarm with nobody dead](bugs/x-silence-behind-a-cut-off-node.md) | Fixed; open on a thin levee |
| [A silence behind a dead node did not say that the node was out](bugs/x-silence-behind-a-lossy-detour.md) | Fixed |
| [Sensors that drowned beside a dead node raised no alarm until its repair](bugs/x-silence-beside-a-lasting-outage.md) | Fixed |
| [A small cluster beside an outage alarmed a `lag` later than promised](bugs/silence-waits-for-the-lag-too.md) | Fixed |
| [After a slow boot, a primary never took its readings from a neighbour's log](bugs/x-slow-boot-adopts-nothing.md) | Fixed |
| [A long query across a shard's border was 100 times slower, and starved live watches](bugs/x-slow-query-across-a-border.md) | Fixed |
| [A power cut left small files empty](bugs/x-small-files-unsynced.md) | Fixed |
| [One spike in an outage let a second flood pass unasked](bugs/x-spike-covers-a-second-flood.md) | Fixed |
| [`hosts apply` deleted a survivor's store once a stale share had been copied over it](bugs/x-stale-share-over-a-survivor.md) | Fixed |
| [A node whose disk had stalled still counted as a copy](bugs/x-stalled-disk-counted-as-a-copy.md) | Fixed |
| [A stalled shard carried out actions that had been given up](bugs/x-stalled-shard-carries-out-actions.md) | Fixed |
| [A shard that restarted in an outage raised its flood's alarm late, by the outage's age](bugs/x-stopped-shard-judges-the-past.md) | Fixed; open for a fast clock that a captured sensor leads |
| [After a clock stepped back by 1.7 s, a live answer stayed `unavailable`](bugs/x-stream-after-a-small-step-back.md) | Fixed |
| [In a wide outage a stream spent half its time at a replica that heard nobody](bugs/x-stream-at-the-worse-replica.md) | Fixed |
| [Subregions that began during a stream's break were neither sent nor missed](bugs/x-subregions-that-begin-in-a-break.md) | Fixed |
| [A survivor kept the lost horizons in a network that an earlier release had restored](bugs/x-survivor-first-era.md) | Fixed |
| [A survivor had "all its copies" while it alone had the last readings](bugs/x-survivor-switched-off-too-soon.md) | Fixed |
| [`hosts apply` deleted a survivor's store that had never been read](bugs/x-survivors-store-deleted.md) | Fixed |
| [Tests of the API failed on a busy machine](bugs/x-tests-on-a-stalled-machine.md) | Fixed |
| [Tests on real processes failed now and then on a busy machine](bugs/x-process-tests-on-a-busy-machine.md) | Fixed, short of starvation |
| [A text watch dropped what came before its first label](bugs/x-text-watch-before-its-first-label.md) | Fixed |
| [Torn last rows and unknown units were still read](bugs/x-torn-rows-and-unknown-units.md) | Fixed in part |
| [Two dead shards hid a live one](bugs/x-two-dead-shards.md) | Fixed |
| [Two processes could be given one port](bugs/x-two-processes-at-one-port.md) | Fixed |
| [A void excuse came back once its report had expired](bugs/x-void-from-a-segment.md) | Fixed |
| [A watch that began in a break never named it](bugs/x-watch-begun-in-a-break.md) | Fixed |
| [A watch kept a stretch's old subregions](bugs/x-watch-of-a-redefined-stretch.md) | Fixed |
| [A watch that polled, or printed JSON, let readings pass unseen](bugs/x-watch-that-polls.md) | Fixed |
| [The webhook's last word on a standing alarm was `closed`](bugs/x-webhook-closed-across-a-cut.md) | Fixed |
| [A wrong clock made every webhook event look stale](bugs/x-webhook-signed-by-a-wrong-clock.md) | Fixed |
| [A watch whose window was about as long as `lag` missed a backlog](bugs/x-window-as-long-as-the-lag.md) | Fixed |
| [A replica that woke from a pause took a token that had been revoked meanwhile](bugs/x-woken-replica-takes-a-revoked-token.md) | Fixed |
| [A wrong clock hid growth under a rule that stood unmet](bugs/x-wrong-clock-hides-unmet-growth.md) | Fixed |

| Found after 0.4.0 | State |
|---|---|
| [After all clocks ran fast, later alarms showed that future date](bugs/alarms-dated-ahead.md) | Fixed |
| [Alarms stopped for a dead connection, a certificate, a name server or a pipe](bugs/alarms-stopped-by-their-surroundings.md) | Fixed |
| [A backlog was left behind when its sensors moved](bugs/backlog-left-behind-by-a-move.md) | Fixed |
| [A backlog was lost to age or a reboot](bugs/backlog-lost-by-age-or-reboot.md) | Fixed |
| [A break behind a dead end node passed for a drowning](bugs/break-behind-a-dead-end-node.md) | Fixed |
| [Damaged flash lost readings without counting them](bugs/damaged-flash-lost-readings-uncounted.md) | Fixed |
| [A logger file's rows, units and zone were passed over](bugs/logger-rows-passed-over.md) | Fixed |
| [One node's lost horizon deleted a restored network's readings](bugs/lost-horizon-obeyed-again.md) | Fixed |
| [A lost network's store passed for the restored one's, and its added sensors' readings were dropped](bugs/lost-network-passed-for-the-restored-one.md) | Fixed |
| [A restored backup that was older than the retention deleted its readings](bugs/old-backup-expired-on-restore.md) | Fixed |
| [Rates of rise came from noise, or had no time](bugs/rates-of-rise-from-noise.md) | Fixed |
| [The console counted recovered readings as lost](bugs/recovered-readings-counted-as-lost.md) | Fixed |
| [A restore left readings behind, and said that all was well](bugs/salvage-left-readings-behind.md) | Fixed |
| [A sound replica was `unavailable` for a segment that nothing rested on](bugs/segment-filed-late.md) | Fixed |
| [Sensors stopped at the last period](bugs/sensors-stopped-at-the-last-period.md) | Fixed |
| [A boil of 175 kPa stayed a warning](bugs/severe-boil-stayed-a-warning.md) | Fixed |
| [An ask covered a second boil that it had not shown](bugs/stirring-boil-covered-unseen.md) | Fixed |
| [The webhook stuck at a dead address](bugs/webhook-stuck-at-a-dead-address.md) | Fixed |
| [A cheat's subregion was "catching up" for good, and did not say why](bugs/withheld-log-called-catching-up.md) | Fixed |
| [A healed replica was `unavailable` for 18 s, waiting for segments](bugs/segments-awaited-from-a-broken-link.md) | Fixed |
| [A follower dropped a batch of late readings](bugs/follower-dropped-a-late-batch.md) | Fixed |
| [A confirmed action waited behind a backlog, and was lost with two disks](bugs/action-behind-a-backlog.md) | Fixed |
| [Reviews starved a long link of other work](bugs/reviews-starve-a-long-link.md) | Fixed |
| [Sealing crowded a refill](bugs/sealing-crowds-a-refill.md) | Fixed |
| [A node passed for down while it refilled](bugs/down-while-it-refills.md) | Fixed |
| [A revoked sensor's reading was called lost in transit](bugs/revoked-and-called-lost.md) | Fixed |
| [Sealing is late after a long outage](bugs/sealing-late-after-an-outage.md) | Partly fixed |
| [A sensor that gave two places was sought only from one](bugs/two-places-for-one-slot.md) | Fixed |
| [The round of checks ran over while a backlog was sealed](bugs/round-of-checks-runs-over.md) | Fixed |
| [Another shard vouched for a window from a clock that had crept ahead](bugs/window-from-a-clock-that-crept-ahead.md) | Fixed |
| [A stream's label vouched for slots beyond its window](bugs/label-beyond-its-window.md) | Fixed |
| [A backlog had a sound clock called fast](bugs/backlog-taken-for-a-fast-clock.md) | Fixed |
| [A node with a sensor 10 m away said that it reached none](bugs/last-neighbour-not-hailed.md) | Fixed |
| [A rebooted relay forgot what it had sent](bugs/reboot-forgot-the-budget.md) | Fixed; fast sensors still fall behind |
| [A second flood in a backlog waited for the backlog's end](bugs/second-late-flood-waits.md) | Fixed |
| [A backlog from next door was never sent to its living holder](bugs/backlog-from-next-door.md) | Fixed |
| [A cut-off process answered by a time that it had made up](bugs/answer-by-a-made-up-time.md) | Fixed |
| [Stray readings hid a flood's return](bugs/strays-hide-a-return.md) | Fixed |
| [A starved machine said that living sensors had stopped](bugs/silence-on-a-starved-machine.md) | Fixed |
| [A hub vouched for its own old records](bugs/x-hub-vouched-for-itself.md) | Fixed |
| [The copies of an upgrade forget an enrolment](bugs/copies-forget-an-enrolment.md) | Fixed |
| [A reading from another subregion stayed in flash for good](bugs/packs-starved-behind-busy-relays.md) | Fixed |
| [A page that was changed after it was dropped](bugs/page-changed-after-it-was-dropped.md) | Fixed |
| [An upgrade that was given again reported success on a blind levee](bugs/repeated-upgrade-reported-success.md) | Fixed |
| [An empty control process listed half of the operator log](bugs/short-operator-log-after-a-refill.md) | Fixed |
| [A restore left out a piece, and succeeded](bugs/restore-dropped-an-unlisted-piece.md) | Fixed |
| [A second restore forgot the time that the first had lost](bugs/second-restore-forgot-lost-time.md) | Fixed |
| [A flood was called falling as it drowned its sensors](bugs/falling-as-sensors-drown.md) | Fixed |
| [The Go client believed a label that had been held up](bugs/held-up-label-believed.md) | Fixed |
| [Three routine steps deleted the last copy of a kept answer](bugs/last-copy-of-a-kept-answer.md) | Fixed |
| [An open alarm left a list when its control process came back](bugs/alarm-left-a-list-with-its-process.md) | Fixed |
| [A gap newer than `lag`, under another replica's watermark](bugs/watermark-of-another-replica.md) | Fixed |
| [A narrow link never recovered from an outage](bugs/narrow-link-never-recovers.md) | Fixed |
| [A stream kept a stretch's old subregions](bugs/stream-of-a-redefined-stretch.md) | Fixed |
| [A stream's id from fast clocks hid a backlog](bugs/stream-ids-from-fast-clocks.md) | Fixed |
| [A backup with nothing in it passed for a new disk](bugs/empty-backup-passed-for-a-new-disk.md) | Fixed |

| Found in 0.6.0 | State |
|---|---|
| [The kept answer was not the one on the page](bugs/kept-answer-was-asked-again.md) | Fixed |
| [In an outage, a band was credited to where its sensor had last been](bugs/band-credited-to-an-old-place.md) | Fixed |
| [An outage faked a fall, a full bar and a wider danger](bugs/outage-faked-a-fall-and-a-flood.md) | Fixed in part |
| [A logger's `Pore.mbar` was read ten times too high](bugs/logger-unit-after-a-dot.md) | Fixed |

| Found in 0.5.0, or in its fixes | State |
|---|---|
| [A change of a setting unmade the past of added subregions](bugs/setting-unmakes-growth.md) | Fixed |
| [A control process crashed, since its count of sensors was used without the lock](bugs/census-used-without-the-lock.md) | Fixed |
| [Going back restored a hung replica's store](bugs/going-back-took-a-hung-replica.md) | Fixed |
| [A move deleted the only copy of kept answers](bugs/move-deleted-kept-answers.md) | Fixed |
| [A backup lacked kept answers](bugs/backup-lacked-kept-answers.md) | Fixed |
| [A backup took any stray file](bugs/backup-took-stray-files.md) | Fixed |
| [An upgrade in the middle of a restore deleted a surviving store](bugs/survivor-deleted-after-upgrade.md) | Fixed; open for a survivor's later certificate |
| [A restored network said that history was lost](bugs/restore-called-unfetched-history-lost.md) | Fixed |
| [An import exited with 0 while a holder was down](bugs/import-done-with-a-holder-down.md) | Fixed |
| [An import brings no bands](bugs/import-brings-no-bands.md) | Open |
| [A move made honest sensors give two versions](bugs/moved-sensors-give-two-versions.md) | Fixed after a growth; open if a logger's file differs |
| [A backup's folder was not synced](bugs/backup-folder-not-synced.md) | Fixed |
| [A move checked no free space](bugs/move-filled-the-disk.md) | Fixed |
| [A backup that broke off left its snapshot](bugs/backup-left-its-snapshot.md) | Fixed |
| [After a lost control site, an added shard had no process](bugs/lost-site-lost-an-added-shard.md) | Fixed |
| [A move of sensors lost their last readings](bugs/move-lost-the-last-readings-in-flash.md) | Fixed |
| [A hand-over to a full flash counts drops twice](bugs/hand-over-counts-drops-twice.md) | Open |
| [A move left the webhook's URL behind, and revived dead sensors](bugs/move-left-things-behind.md) | Fixed |
| [A failed upgrade could not go back](bugs/failed-upgrade-could-not-go-back.md) | Fixed, but for the earliest crashes, or with no service |
| [A command as root stopped a service user's network](bugs/command-as-root-stopped-the-service.md) | Fixed |
| [`levee fault` struck only the first of a run](bugs/fault-struck-one-subregion-of-a-run.md) | Fixed |
| [`levee salvage` read no kept answer of the first release](bugs/salvage-missed-the-first-releases-key.md) | Fixed |
| [A move deleted a store that had been set aside](bugs/move-deleted-a-set-aside-store.md) | Fixed |
| [A repeat from another login undid later rules](bugs/repeat-by-another-login-undid-rules.md) | Fixed |
| [A network that root had restored could not be started by its user](bugs/restore-as-root-could-not-start.md) | Fixed |
| [The link to an upgrade's copy on another disk dangled](bugs/upgrade-copy-link-dangled.md) | Fixed |
| [Replacing a silent control machine gave up its kept answers without a word](bugs/silent-control-machine-gave-up-answers.md) | Fixed |
| [An answer that was never kept held up every replacement of a lost control machine](bugs/failed-answer-held-up-a-replacement.md) | Fixed, but for one that is lost |
| [An interrupted move skipped the hand-over from a machine that fell silent](bugs/interrupted-move-skipped-the-hand-over.md) | Fixed |
| [`levee salvage` passed over damaged revisions](bugs/salvage-passed-over-damaged-revisions.md) | Fixed |
| [An ask covered places that nobody was shown](bugs/ask-covered-a-second-boil.md) | Fixed |
| [With a long lag, a danger closed as its sensors drowned](bugs/long-lag-closed-a-danger.md) | Fixed |
| [A flood that came later than the retention was never told](bugs/flood-later-than-the-retention.md) | Fixed in part |
| [A shard deleted a flood that the shard next door had yet to judge](bugs/neighbour-expires-an-unjudged-flood.md) | Fixed; open for a boil across the border |
| [Sensors that were enrolled later thinned an expired flood's share](bugs/expired-flood-counted-at-present.md) | Fixed |
| [With a long lag, a backlog's flood waited for the watermark](bugs/long-lag-kept-a-flood-back.md) | Fixed |
| [The answer kept with a decision was not what was known](bugs/kept-answer-was-not-what-was-known.md) | Fixed; open where no answer comes in time |
| [A long flood delayed the webhook, and could not be acknowledged](bugs/long-flood-hung-the-alarms.md) | Fixed |
| [A clear closed what nobody had seen](bugs/clear-covered-the-unseen.md) | Fixed |
| [Old floods asked again after a refill](bugs/old-floods-asked-after-a-refill.md) | Fixed |
| [A rule with a long window was judged up to 30 s late](bugs/long-window-judged-late.md) | Fixed |
| [A repeated acknowledgement was logged twice](bugs/repeated-ack-logged-twice.md) | Fixed |
| [Under a copy of the old default rules, no boil called for action](bugs/copied-default-rules-lacked-extreme.md) | Fixed |
| [A flood whose readings always came late never reminded](bugs/late-flood-never-reminded.md) | Fixed |
| [Asks gave wrong reasons](bugs/asks-gave-wrong-reasons.md) | Fixed |
| [An upgrade or a new disk took the network back to an earlier webhook](bugs/webhook-reverts.md) | Fixed, but for a `none` that 0.5.0 did not record |
| [Retirements muted alarms](bugs/planned-sensors-mute-alarms.md) | Fixed in part |
| [A drowning at a node with no backup](bugs/drowning-at-a-node-with-no-backup.md) | Fixed |
| [A period of one second muted silence alarms](bugs/shortest-period-muted-silence.md) | Fixed |
| [Later enrolments hid a small flood in a backlog](bugs/enrolments-hid-a-late-flood.md) | Fixed |
| [A small drowning behind a dead node waited for the repair](bugs/small-drowning-behind-a-dead-node.md) | Fixed where the detour is clear |
| [A wide drowning behind a dead node raised no alarm](bugs/wide-drowning-behind-a-dead-node.md) | Fixed |
| [No moisture could meet the default rule for action in one place](bugs/extreme-moisture-out-of-reach.md) | Fixed |
| [A stretch was named after subregions that it held only some of](bugs/stretch-named-for-all-subregions.md) | Fixed |
| [Going back to 0.5.0 announced old alarms again](bugs/going-back-announces-old-alarms.md) | Fixed in part |
| [A second patch was told under the first one's km](bugs/second-patch-under-the-first-ones-km.md) | Fixed |
| [With a wrong clock, a dead majority muted drownings and floods](bugs/dead-majority-and-a-wrong-clock.md) | Fixed |
| [A failure that returned raised nothing](bugs/returning-failure-raises-nothing.md) | Fixed |
| [An announced alarm never ended](bugs/announced-alarm-never-ends.md) | Fixed |
| [An alarm that only a lost disk had gets no end of its own](bugs/orphaned-alarm-has-no-end.md) | Open |
| [Some replies go by a clock that has just leapt](bugs/replies-just-after-a-leap.md) | Fixed |
| [Outages held back the disk and clock alarms for good](bugs/disk-alarms-excused-for-good.md) | Fixed in part |
| [Nothing is sealed beside a dead storage node](bugs/nothing-sealed-beside-a-dead-node.md) | Open |
| [An alarm kept a stale reason, or a future date](bugs/stale-reason-and-future-date.md) | Fixed |
| [Late alarms at a poor site](bugs/late-alarms-at-a-poor-site.md) | Open |
| [A clear muted a later failure](bugs/clear-muted-a-later-failure.md) | Fixed |
| [Retiring dead sensors delayed the next alarms](bugs/retiring-delayed-alarms.md) | Fixed |
| [Going back to 0.5.0 undoes the clear of a long flood](bugs/going-back-undoes-a-clear.md) | Fixed |
| [Going back to 0.5.0 leaves a second damaged store's alarm open](bugs/going-back-leaves-a-disk-alarm-open.md) | Fixed |
| [Masking in a boil was slow to find](bugs/boil-allowed-for-twice.md) | Fixed in part |
| [A reading was judged where its sensor had since walked](bugs/reading-judged-where-its-sensor-walked.md) | Fixed |
| [Control restarts renewed a captured primary's excuses](bugs/control-restarts-renew-a-cheats-excuses.md) | Fixed in part |
| [A short attack goes unnoticed on a longer levee](bugs/short-attacks-on-a-long-levee.md) | Open |
| [Many alarming readings stay inside a wide power cut](bugs/far-readings-stay-in-a-power-cut.md) | Partly fixed: new and worse bands go first |
| [More ordinary readings miss the watermark in a flood](bugs/ordinary-readings-put-off-in-a-flood.md) | Open |
| [Readings behind a dead end node come long after an outage](bugs/stragglers-behind-a-dead-end-node.md) | Two endless waits are fixed. The lateness is open |
| [A reading rested for six minutes after an outage of ten seconds](bugs/six-minutes-rest-after-a-short-outage.md) | Fixed |
| [Readings come late behind a thin place](packs.md) | Open |
| [Readings come late with the two outermost nodes dead](crowded-detours.md#what-is-left) | Open |
| [An honest flood raised a misbehaviour alarm in an outage](bugs/honest-flood-accused-in-an-outage.md) | Likely cause fixed |
| [A wrong clock that nothing could check kept every alarm from the webhook](bugs/unchecked-clock-stopped-the-webhook.md) | Fixed |
| [In a wide outage some alarms wait for the repair](bugs/alarms-that-wait-for-the-repair.md) | Mostly fixed for a second boil as large as the first. The rest is open |
| [A kept answer's rows are lost with every control disk](bugs/kept-rows-only-on-control-disks.md) | Open |
| [A control process's memory grows with every past alarm](bugs/past-alarms-stay-in-memory.md) | Open |
| [A command's own retry undid another operator's rules](bugs/retry-of-rules-undid-later-rules.md) | Fixed |
| [Revocations and rules were confirmed that one wiped replica could forget](bugs/confirmed-on-control-disks-alone.md) | Fixed; open for other actions after a snapshot |
| [A wiped control process called itself ready before a sound node could call](bugs/wiped-process-ready-too-soon.md) | Fixed |
| [Callers with no token ran a control process out of memory](bugs/headers-filled-the-memory.md) | Fixed |
| [One viewer's exports, reports or scrapes brought a control process down](bugs/routes-that-passed-no-gate.md) | Fixed |
| [Calls on duty waited behind a crowd for a connection to another shard](bugs/duty-waits-for-a-connection.md) | Fixed |
| [An acknowledgement covered an ask that its list had lacked](bugs/shown-was-one-date.md) | Fixed; open without `asks` |
| [Rebooted relays forgot a growth, and carried no flood out of it](bugs/rebooted-relays-forgot-a-growth.md) | Fixed |
| [A denser growth changed the radios' schedule and the trains' timetable](bugs/growth-changed-the-schedule.md) | Fixed |
| [One lost site left no whole operator log, export or backup](bugs/one-site-spoiled-the-log.md) | Fixed |
| [A kept answer that 0.5.0 saved again did not verify](bugs/kept-answer-saved-by-the-last-release.md) | Fixed |
| [A confirmed action was listed as pending for half a minute](bugs/pending-after-lost-confirmations.md) | Fixed |
| [The campaign misses the mark on a short list](bugs/campaign-misses-a-lists-mark.md) | Fixed, in the checker |
| [A revoked token got a later backup, and a rotated one the webhook's key](bugs/open-request-outlived-its-token.md) | Fixed |
| [The root's pass outlived the rekey of a machine that had seen it](bugs/root-pass-outlived-a-rekey.md) | Fixed |
| [A restart of the sensors' process forgot every rekey](bugs/sensors-forgot-rekeys.md) | Fixed |
| [A wiped process of a new shard could take a revoked token](bugs/new-shard-forgot-a-revocation.md) | Fixed |
| [A practice copy's token worked on the real network](bugs/practice-copy-had-the-real-tokens.md) | Fixed |
| [As many rules as the manual allows made most of the levee unavailable](bugs/many-rules-blinded-the-levee.md) | Fixed |
| [Old sets of rules kept a wiped storage node out](bugs/old-rules-slowed-a-refill.md) | Fixed |
| [A replica with a frozen disk never answered a revocation](bugs/frozen-disk-hung-a-revocation.md) | Fixed |
| [A repeated import revoked a token that the restored network had given out](bugs/import-revoked-a-new-token.md) | Fixed |
| [A series said "steady" while a flood rose](bugs/series-steady-in-a-flood.md) | Fixed |
| [A few drowned sensors faked a fall](bugs/drowned-boil-fakes-a-fall.md) | Fixed |
| [A young boil hides in a steady subregion](bugs/young-boil-under-steady.md) | Open |
| [At short periods a rate came from 11 s of readings](bugs/rate-from-seconds.md) | Fixed |
| [A series' limit beyond all values became the alarm limit](bugs/series-limit-beyond-all-values.md) | Fixed |
| [`latest` forgot a drowned place after 65 minutes](bugs/latest-forgets-a-drowned-place.md) | Fixed |
| [In an outage a calm place ranked first, and a boil was "steady"](bugs/outage-ranks-a-calm-place-first.md) | Fixed |
| [Dead sensors' old values hid a boil from `latest`](bugs/dead-sensors-hide-a-boil.md) | Fixed |
| [A long `lag` refused `latest`, and kept the gauges calm](bugs/long-lag-makes-figures-old.md) | Fixed |
| [In a refill, `latest` said that silent sensors were never heard](bugs/never-heard-in-a-refill.md) | Fixed, but `latest` can then lack its query's label |
| [Expired readings came back as silent gaps](bugs/expired-readings-become-gaps.md) | Fixed |
| [A revocation erased a sensor's carried bands from the past](bugs/revocation-erases-carried-bands.md) | Fixed |
| [A revocation could excuse a row that had been shown](bugs/revocation-excuses-a-shown-row.md) | Fixed |
| [Carried bands were shown before they were synced](bugs/carried-bands-shown-before-sync.md) | Fixed |
| [Proofs and series had gaps that were newer than `lag`](bugs/hasty-gaps-in-proofs-and-series.md) | Fixed |
| [In an outage, reports vouched for a clock that was 3 s fast](bugs/reports-vouch-for-a-fast-clock.md) | Fixed |
| [A woken replica's honest proof failed `levee verify`](bugs/woken-replicas-proof-fails.md) | Fixed |
| [A woken replica gave a complete window false gaps](bugs/woken-replica-has-false-gaps.md) | Fixed |
| [An outage just after all replicas had started or woken raised no alarm](bugs/outage-just-after-a-start.md) | Fixed |
| [A new control disk charges a long-silent sensor to more subregions](bugs/new-disk-widens-a-silence.md) | Fixed |
| [A late reading was a row, and also a silent gap next door](bugs/row-and-gap-at-once.md) | Fixed |
| [A retired sensor's late readings broke off a long answer](bugs/retired-sensor-breaks-a-long-answer.md) | Fixed |
| [A list lacked a confirmed note, and passed for whole](bugs/list-on-old-evidence.md) | Fixed |
| [A stream's id passed readings that only the twin had](bugs/stream-id-trusts-a-prompt-twin.md) | Fixed; open for recalled bands with three replicas |
| [In a tower outage, whole-levee streams lost their labels](bugs/hub-throws-away-an-outage.md) | Fixed |
| [One shard's silence was called overload](bugs/time-out-called-overload.md) | Fixed, but a starved shard's sound parts can be `unavailable` |
| [A replica that refilled hid its twin's whole answers](bugs/refill-hides-the-twin.md) | Fixed |
| [A crowd broke off the long series of whoever was on duty](bugs/crowd-breaks-a-long-series.md) | Fixed |
| [`levee_ready` was 1 while `/readyz` failed](bugs/ready-metric-of-a-cut-off-replica.md) | Fixed |
| [A slow caller ended its stream for good](bugs/slow-caller-ends-a-stream.md) | Fixed |
| [An answer was refused for the gaps of one shard](bugs/gaps-in-one-shard.md) | Fixed, up to a million |
| [Another shard cannot send half a million gaps](bugs/gaps-from-another-shard.md) | Fixed |
| [One query for millions of gaps takes gigabytes](bugs/gaps-decoded-before-they-are-charged.md) | Fixed |
| [An answer of nearly a million gaps stalls its process](bugs/huge-answer-stalls-its-process.md) | Fixed |
| [A list lacked an added shard's note](bugs/list-lacks-an-added-shard.md) | Open |
| [Two drills of seed 88104 on a starved machine](bugs/two-drills-of-88104.md) | Open |
| [A file that had just been replaced seemed damaged](bugs/replaced-file-read-as-damaged.md) | Fixed |
| [A poor site raised `node-down` about sound nodes](bugs/poor-site-blames-sound-nodes.md) | Fixed in part |
| [A query that matches no sensor got 503 from a sound replica](bugs/bad-query-gets-503-by-an-unvouched-clock.md) | Fixed |
| [A rekey of the only control process always failed](bugs/rekey-of-the-only-control-process.md) | Fixed |
| [An answer drops the mark of another shard's reply](bugs/answer-drops-another-shards-mark.md) | Fixed |
| [The dashboard was calm beside a dead shard](bugs/dashboard-calm-beside-a-dead-shard.md) | Fixed |
| [A boil that began in an outage ranked below damp ground](bugs/boil-in-an-outage-ranks-low.md) | Fixed; open for a boil that is within the scatter of its ground, or whose sensors walk out into a seep |
| [A series across shards ended a whole `lag` ago](bugs/series-ends-a-lag-ago.md) | Fixed |
| [The console lost dates, names and labels](bugs/console-loses-dates-names-and-labels.md) | Fixed |
| [Recovery is late after long or many faults](bugs/recovery-is-late.md) | Traced. Adoption and the round of checks are open |
| [A third or later replica called healthy nodes down](bugs/follower-stood-by-unprobed.md) | Fixed |
| [A sensor that walks takes the map's ring along, and loses its rate](bugs/console-and-walking-sensors.md) | Fixed |
| [An old alarm says "steady" while its flood falls](bugs/old-alarm-says-steady.md) | Fixed |
| [A node that hides stays `unavailable` after a short break of all replicas](bugs/hiding-node-stays-unavailable.md) | The summary is fixed. The label is open, and no milder one is true |
| [An export's operator log could be signed in advance, and swapped](bugs/export-log-signed-in-advance.md) | Fixed |
| [`levee verify` passed over doctored answers beside an export](bugs/verify-passed-over-files.md) | Fixed |
| [An export that 0.5.0 finished never verified](bugs/export-finished-by-an-earlier-release.md) | Fixed |
| [A mended export had a flood's readings and not its alarm](bugs/mended-export-lacked-the-danger.md) | Fixed |
| [An export took its window from a clock that was known to be wrong](bugs/export-by-a-wrong-clock.md) | Fixed |
| [An export gave up intact readings at the retention's edge](bugs/export-at-the-edge-of-the-retention.md) | Fixed |
| [fastparquet read an export's times as other times](bugs/export-times-in-fastparquet.md) | Fixed |
| [`follow.py` stayed with a cut-off replica through a flood](bugs/follow-stayed-with-a-cut-off-replica.md) | Fixed |
| [The nginx recipe cut off every answer that took over 200 ms to send](bugs/nginx-cut-answers-at-200-ms.md) | Fixed |
| [`--watch` dropped the gaps that came and left between two lines](bugs/watch-dropped-gaps-between-lines.md) | Fixed |
| [The Go client's `Overview` ignored `RequireComplete`](bugs/overview-ignored-require-complete.md) | Fixed |
| [The report called a time before a stretch was added calm](bugs/report-called-unmeasured-time-calm.md) | Fixed |
| [A report could have more readings over the limit than in all](bugs/report-counted-bands-once.md) | Fixed |
| [Lengthening the retention condemned a sound store](bugs/longer-retention-condemned-a-store.md) | Fixed |
| [A logger's `m3 m-3` was read 100 times too low](bugs/logger-unit-with-an-exponent.md) | Fixed |
| [A new check of a logger's heading shut out an old network](bugs/new-checks-shut-out-an-old-network.md) | Fixed |
| [One unreadable sector kept a node down](bugs/bad-sector-kept-a-node-down.md) | Fixed |
| [A store on a disk of its own could be neither rebuilt nor copied](bugs/store-on-its-own-disk.md) | Fixed |
| [`levee salvage` exited with 0 on a log that had lost its end](bugs/salvage-of-a-cut-log.md) | Fixed |
| [A power cut could take any of the readings that waited in flash](bugs/flash-was-never-synced.md) | Fixed, but for the last second |
| [An end node could not start after growth that became void](bugs/void-growth-kept-an-end-node-down.md) | Fixed |
| [A leftover copy that had filled the disk kept a control process from starting](bugs/leftover-copy-kept-a-store-shut.md) | Fixed |
| [Drops went uncounted once a sensor had lost its count](bugs/drops-after-a-lost-count.md) | Fixed; open for a flash that is lost |
| [Enrolled spares stayed off after a restart in an outage](bugs/spares-stay-off-in-an-outage.md) | Fixed |
| [A command whose output was lost exited with 0](bugs/lost-output-had-status-0.md) | Fixed |
| [Mending an export destroyed rows that only it had](bugs/mending-destroyed-rows.md) | Fixed |
| [Each export of a lossy flood waited a minute and exited with 5](bugs/export-waited-for-a-trickle.md) | Fixed; open after every replica has restarted |
| [A long CSV answer that ended with its token could be parsed](bugs/revoked-long-answer-parsed.md) | Fixed |
| [A replica that had just been added lacked a danger alarm](bugs/added-replica-lacked-a-danger.md) | The simulator was wrong |
| [An unacknowledged silence asked again too soon](bugs/unanswered-silence-does-not-rest.md) | Fixed |
| [A control process could hang for good just after a pause](bugs/deadlock-after-a-pause.md) | Fixed |
| [A stream left its replica at a repair, and never said `missed`](bugs/stream-left-at-a-repair.md) | Fixed |
| [A clear outlasted a repair that no replica saw](bugs/clear-outlasts-a-pause.md) | Fixed |
| [A seep hid a boil that began in an outage](bugs/seep-hides-a-boil-in-an-outage.md) | Fixed |
| [Mending overwrote the intact tables of a damaged piece](bugs/mending-overwrites-a-damaged-piece.md) | Fixed |

## The link and replication

- [One crossing for each thing](relayed-link.md)
- [Dialling out](dialling-out.md)
- [A primary that keeps a batch back](kept-back.md)
- [Calling a machine that takes no calls](switchboard.md)
- [Halving the link's constants](fewer-constants.md)
- [A resent reading waits only a second for its batch](resends-and-batches.md)
- [One hash chain for each start of a storage node](one-chain-per-start.md)
- [Replicating to both candidate backups](both-backups.md)
- [Every holder keeps every branch](rival-branches.md)
- [Rations in place of caps](no-dead-ends.md)
- [One ration, however many processes](one-ration.md)
- [Finding a hole in a store](damaged-stores.md)
- [Seeing a cut from the radio or the backups](seeing-a-cut.md). **Partly replaced** by [One crossing for each thing](relayed-link.md)
- [When the control center is the one in trouble](control-blind-spots.md)
- [Challenge storms](challenge-storms.md)
- [Links between processes](links.md). **Replaced** by [Dialling out](dialling-out.md)
- [Answering over a backhaul](backhaul.md). **Replaced** by [One crossing for each thing](relayed-link.md)
- [Recovering over a full backhaul](full-backhaul.md). **Replaced** by [One crossing for each thing](relayed-link.md)
- [Each segment and horizon crosses a link once](segments-once.md)
- [Bearing a backlog of days](bearing-days.md)
- [What Levee relies on outside itself](outside.md)
- [Background work, and the one lock](background-work.md)
- [Revisions wait for no disk](revisions-off-the-lock.md)
- [The catalog at any age](catalog-at-any-age.md)
- [An empty control process](empty-replica.md)
- [A poor replica is no worse than a dead one](poor-replica.md)

## Answers and their speed

- [The shape of the ledger](ledger-shape.md)
- [A watermark that follows the evidence](moving-watermark.md)
- [Windows before the network began](windows-before-the-start.md)
- [What goes into a proof](proofs.md)
- [Standing queries](streams.md)
- [Arrow, with the label inside](arrow.md)
- [Making verified queries fast](query-speed.md)
- [Making a probe cheap](cheap-probes.md)
- [What wakes a storage process](wake-ups.md)
- [What an answer costs the control process](cheap-answers.md)
- [Sharing a control process between clients](fair-admission.md)
- [Any replica is a good one](any-replica.md)
- [Making replicas add up](replicas-add-up.md)
- [One wrong control clock](wrong-clocks.md)
- [Sealing history](sealing.md)
- [Lost segments, and backups that were unsure](lost-segments.md)
- [Answers of any length](answers-of-any-length.md)
- [Answers with gaps](answers-with-gaps.md)
- [History, laid out for its queries](history-layout.md)
- [The HTTP server, compression, proofs and a stream's first answer](http-server.md)
- [How soon a client leaves a poor server](leaving-a-poor-server.md)
- [Connection storms](connection-storms.md)
- [A degraded replica beside a silent one](silent-replicas.md)
- [The path of an answer](path-of-an-answer.md)
- [Shedding queries on a machine that is short of CPU](shedding.md)
- [Sparing the leader](sparing-the-leader.md)
- [Shards share their work](cheap-shards.md)
- [A machine that collapses](collapse.md)
- [Handing a storm on](export.md)
- [Where is it worst, and is it rising?](latest.md)
- [Streams that resume](resuming.md)

## The radio

- [A radio with no state for a link](radio-model.md)
- [A radio that charges for being on](honest-radio.md)
- [Who pays for the guard](sleeping-radio.md)
- [Routing by position, priced by relative load](geographic-routing.md)
- [Witnesses by window, in a bitmap over the roster](witness-encoding.md)
- [Couriers and lanes for alarming readings](hurrying-alarms.md)
- [Resends, couriers and outages when receipts are slow](resends-asleep.md)
- [Jammed air](jammed-air.md)
- [Room for first tries](pacing-repeats.md)
- [Draining an outage's backlog](draining-a-backlog.md)
- [Routing in a fringe](fringe.md)
- [The last readings that did not come back](stale-courses.md)
- [Carrying alarms along the levee](trains.md)
- [Alarming readings that missed their trains](repeating-digests.md)
- [A sensor's backlog in flash](sensor-flash.md)
- [Packs: a cheap backlog](packs.md)
- [Hearing a whole subregion through one backup](crowded-detours.md)
- [Periods past 2²⁴](no-end-date.md)

## Finding attackers

- [What counts as evidence that a relay drops](evidence-of-drops.md)
- [A CUSUM over sets of relays, and getting it under 25 drops](sequential-test.md). **Partly replaced** by [Asking whether anything is dropped, before asking who](whether-before-who.md)
- [Twelve false alarms that the bound did not prevent](false-alarms.md)
- [Asking whether anything is dropped, before asking who](whether-before-who.md)
- [Weights for suspects](naming-suspects.md)
- [The attackers that the detector should fear](quiet-attackers.md)
- [Telling water from an attacker](water-or-attacker.md)
- [Evidence that is fair by construction](fair-evidence.md)

## Alarms and the console

- [Danger alarms](danger-alarms.md). **Partly replaced** by [Danger that is found late](late-danger.md)
- [Danger that is found late](late-danger.md). **Partly replaced** by [One rule for asking again](asking-again.md)
- [Which silence is an alarm](crying-wolf.md). **Partly replaced** by [Silence during an outage, and one alarm for it](silence-in-outages.md)
- [Silence during an outage, and one alarm for it](silence-in-outages.md). **Partly replaced** by [Drowned, or only unheard](drowned-or-unheard.md)
- [Drowned, or only unheard](drowned-or-unheard.md)
- [An acknowledgement covers what was shown](acknowledgements.md)
- [One rule for asking again](asking-again.md)
- [How fast is it rising?](rates-of-rise.md)
- [One id, one body, from either replica](webhook.md)
- [The console](console.md)
- [A console that stays still](console-live.md)
- [A console that outlives its server, in any number of tabs](console-failover.md)
- [A console that does not mislead](console-truth.md)
- [Alarms are kept up to date, and come in pages](alarms-at-any-age.md)
- [Keeping what was known](kept-answers.md)

## Operating a network

- [Changing a network, and locking out a node](revisions.md)
- [Revisions that must not count](void-revisions.md)
- [What retiring a sensor excuses](retiring.md)
- [Two disks are not enough for an enrolment](enrolment-quorum.md)
- [The supervisor and the directory](supervisor.md)
- [Ordinary accidents](accidents.md)
- [Following the runbooks on separate machines](runbooks.md)
- [Scenario files](scenario-files.md)
- [Real data](real-data.md)
- [Logger files that were misread](logger-layouts.md)
- [A survivor is read, and never joins](salvage.md)
- [A backup is made of pieces, and shares them with the last](backups-by-pieces.md)
- [What can go on when a control site and a storage node are both out](site-and-node.md)
- [Upgrading every machine together](upgrade-together.md)
- [Settings change without a restart](settings-in-place.md)

## Checking

- [The checker](checker.md)
- [One assembly for the cluster and the simulation, and where truth comes from](simulation.md)
- [How fast the whole network simulates](simulation-speed.md)
- [One meaning for each fault](one-meaning-of-faults.md)
- [The fault campaign, and every bug that it found](campaign.md)
- [Directing the campaign](directed-campaign.md)
- [What 4,000 seeds still find](last-campaign.md)
- [A campaign from seed 10100000](campaign-from-10100000.md)
- [The campaign from 63900000: control and storage](campaign-from-63900000.md)
- [The hurricane at full size](hurricane-full-size.md)
- [A load that keeps up with a crowd](cheaper-load.md)
- [Needless asks in a long flood](needless-asks.md)
- [Switches that are off by default](switches.md)
- [Drills on real processes](drills.md)
- [Mutating the code](mutation.md)
- [A second reading for safety](safety-review.md)
- [Final independent check](final-check.md)
- [A second judge, and a search for losses](second-judge.md)
- [A third search for wrong answers](third-search.md)
- [Running the faults that had only been read](known-but-unrun.md)
- [Replaced tests, read a second time](replaced-tests.md)
- [Making the recorder strict again](strict-checks.md), and [the checker and the campaign](strict-checker.md)
- [A new user's trial, and a review of the design](new-user-trial.md)
- [An independent check of the relayed link](independent-check.md)
- [Growing a running network](growth.md)
- [A network with a past](a-network-with-a-past.md)
- [4,000 seeds from 9800000](campaign-from-9800000.md)
- [Riding out a hurricane](hurricane.md)

## A national surge

- [Where the time goes: a million sensors on 0.6.0](time-0.6.0.md)
- [Places: cells, blocks, districts, shards and breaks](places.md)
- [Who must answer](quorums.md)
- [One change of the stored format](one-format.md)
- [The gate for alarms as cells](cells-gate.md)
- [Where the time goes: a flood on one machine](time-in-a-flood.md)
- [Measuring a surge](measuring-a-surge.md)
- [A check that keeps up with a flood](checking-a-flood.md)
- [A late receipt calms the air](wait-notes.md)
- [Alarming readings share batches in a deep flood](sharing-batches-in-a-flood.md)
- [Receipts that do not wait for the ledger](receipts-off-the-lock.md)
- [A simulator that runs short of CPU](short-of-cpu.md)
- [Judging danger from running tallies](running-tallies.md)
- [What a flood's answer costs](flooded-answers.md)
- [Series, overviews and the latest readings from running summaries](running-summaries.md)
- [Streams that keep a cursor](stream-cursors.md)
- [A share for every lane](lanes.md)
- [Lists and actions ask only the shards near them](local-actions.md)
- [The interface between a gateway and a shard](gateway-interface.md)
- [One fan-out](fan-out.md)
- [Shards that know only their neighbours](neighbours.md)
- [Why an answer waits for its slower backup](slower-backup.md)
- [Where processes run](placement.md)
- [A standby takes over a lost shard](standby.md)
- [Alarms as cells, in service](cells.md)
- [Notices give an alarm's present state](notices.md)
- [A roll call in an outage, and what a power cut can carry](roll-call.md)
- [What an outage's gaps cost](gaps-in-an-outage.md)
- [A desk for each district, and levees apart](districts.md)
- [The map](map.md)
- [The surge on many machines](surge-at-full-size.md)
- [Sealed backups](sealed-backups.md)
- [Counting a late first sending as lost](late-first-sendings.md)
- [Holding 0.7.0 against its promises in a deep flood](promise-check-0.7.0.md)
- [Checking gateways, standbys, cells and districts](promise-check-gateways.md)
- [Tests that 0.7.0 replaced, read a second time](replaced-tests-0.7.0.md)
- [Tests that 0.7.0 deleted, read to the end](deleted-tests.md)
- [Where the time goes: the surge again](surge-again.md)
- [Staff in a crowd](crowd.md)
- [A gap costs once](gaps-once.md)
- [A flooded shard, measured again](flooded-shard-again.md)
- [What a subregion costs](cost.md)
- [The nation's stream](national-streams.md)
- [Wide reads in a surge](wide-reads.md)
- [Splitting httpapi](splitting-httpapi.md)
- [A calm cell closes by itself](calm-cells.md)
- [Simulating in parts](simulating-in-parts.md)
- [Replacing the root](replacing-the-root.md)
- [A drowning inside a silence](singled-out.md)
- [A standby's false gaps, and whom to blame for a poor site](lost-shard-guards.md)
- [Logging each resend once](resends-once.md)
- [Small answers again](small-answers-again.md)
- [125 shards on a quiet machine](width-on-a-quiet-machine.md)
- [The next limit, and 1,000 flooded subregions](next-limit.md)
- [Where the time goes: the surge on the last code](surge-last.md)
- [Earlier releases, checked against 0.7.0](earlier-releases.md)
- [Beside 0.6.0, in turn](beside-0.6.0.md)
- [The last check of 0.7.0](last-check.md)

## Storms and instruments

- [Where a storm was worst, and steps of the calendar](peaks.md)
- [Trying rules on the past](trying-rules.md)
- [A river for the simulator](river.md)
- [Instruments' readings go in the office log](instruments.md)
- [An instrument's limit has steps](instrument-steps.md)
- [Checking instruments, shared gaps, shared probes and a new root](promise-check-instruments.md)

## Measurements and the code's shape

- [The baseline](baseline.md)
- [Measuring everything at one commit](measuring.md)
- [Runs on many machines](machines.md)
- [A million sensors again](million-again.md)
- [A million sensors with the relayed link](million-third.md)
- [Where the packages lie](layout.md)
- [Where CI's time went](ci-time.md)
- [One meaning for each word](vocabulary.md)
- [Halving the manual](short-manual.md)
- [Taking `control` apart](control-packages.md)

## Runs and rules that are too detailed for the manual

- [Background: the published work](background.md)
- [The figures of the first releases, side by side](figures-0.2.0.md)
- [Figures last measured with 0.4.0 or earlier](figures-0.4.0.md)
- [Measuring query speed](query-figures.md)
- [Measuring the link, outages, failover and growth](link-figures.md)
- [The figures of a million sensors](million-figures.md)
- [What the radio costs](radio-cost.md)
- [The detector's odds, and its study](detector-study.md)
- [The radio's timings and thresholds](radio-rules.md)
- [The servers' timings, rations and rare cases](storage-rules.md)
- [The thresholds of alarms](alarm-rules.md)
- [Each rule of the checker and the campaign](checking-rules.md)
