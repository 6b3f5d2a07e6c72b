# Replaced tests, read a second time

A test that its own author replaces may have been bent to pass. A model that wrote none of these changes held each against the promises.

## Tightened

| Test or rule | Was too loose because | Now |
|---|---|---|
| Checker: an order may begin 3 s early | It held with every clock right, though no order may change the past | Only while a control clock is wrong. Revocations too |
| Checker: a record may be lost with its holders' disks and one control disk | The other replica may still have it | Not while another process shows it |
| `TestInquiriesKeepTheirPace…` | 30 audits a minute, where the pace allows 24 | 24 |
| `TestASwampedBackup…` | "Not complete" let `gaps-explained` pass | The exact label and rows at each step |
| Floods of 30 KiB batches, "since larger are dropped" | The storage package's tests passed with that limit removed | `TestABackupTakesNoBatchOver32KiB` |
| `TestABackupConfirmsOnly…` | Spacing its pushes was right, but its last step asserted [a fault](second-judge.md#directed-search) | That rival is refused, and its child confirmed. The same reader made this change |

## As strict, or stricter

| Change | Why |
|---|---|
| The six tests of retiring | They expected an order to excuse the past, which is now forbidden. They check both sides of the order, and `retired`. The checker owes the stranded sensor's readings |
| `TestNoProcessOutlivesUp…` | It still has a process that cannot start, and adds the rebuild, its rows and the kept store |
| `TestALogHasNoLimit…`, `TestAWipedCheatGets…`, `TestFalseTip…` | The limits are gone. They keep "never complete", and add the row on three disks |
| `TestAStalledDisk…` | It demands some work, and at most half of what was offered |
| `TestFault`; `TestReportsThatWaited…` | 3 s for 10, both directions, and eleven looks for one. The added alarms are exact, and the danger alarm must stay open |
| The half-speed clock's test | The keeper's tests reach that branch, and demand at each step that time neither stands nor goes back |
| `TestCutOffControlsAlarm…`; the webhook's two | The third alarm is real. Retries, ids and restarts have tests of their own; only their names were read |
| `check/records.go`, `detection.go` | An acknowledgement may leave `acknowledged` only if it stays in the list, as the interface says |
| `RecordTolerated` | It takes a primary and its backups out together, which is beyond the promises |
| 3 s of error under a wrong control clock; any for an all-`unavailable` answer | The first is the clock's tolerance and a round trip. The second needs a start with that clock, and vouches for nothing |
| Odd queries count in no figure; only accepted actions reach the checker | They are still held to every rule; fewer orders mean fewer excuses |
| The two rewritten plants | Each still breaks the thing that it names. They were read, not run |
| The three tests of old history; `TestAHoleInItsOwnStore…` | Queries may no longer cause inquiries, so tampering is found within a minute and unasked. The row is returned either way |
| Format 1 and the ledger's model ignore `km` | Format 1's answers had none. The checker and the second judge hold `km` to the truth |
| The console's lost server | It covers failing over and, as before, having no server |
| Sensor bounds when asleep; bytes in total | The targets have 1.5 s, 99% in the long layout and 0.5%. The busiest sensor is now held by its energy. The tight budget still binds |
| The campaign excuses slots with no radio path | Only if there was none in any second of the lag, counting dead sensors as links |
| Delivered within `lag` | That is the target's wording, now that the watermark moves |
| A filtered answer may leave out subregions | The second judge demands every passing reading, part or no part |
| `TestFramesKeepTheirOrder…`; `TestOverlappingOutages` | What the lost step and the lost test exercised has been removed. Jitter and loss are added |
| A revoked sensor's later readings are not owed | The interface says so. Those acknowledged before still are |
| The thief starts up to 3 s after the rekey | A fork under a key that is still valid is real proof of capture. The thief goes on trying afterwards |
| `TestQueriesPastALimit…`; the pace of probes; the lists of bad ports | They follow a new limit, a new pace and a new place for the same check, with as many cases or more |
| `TestExcerptsChangeNoAnswer`; `TestSharedRowsAreWritten…` (`1d0d665`) | Page summaries and the memo are gone. The first still compares 3,000 answers with those from the pages, and adds checkpoints and order across parts. The second compares whole texts, in two formats |
| A late portion shrinks to three quarters; one bulk fetch goes on while late (`5b4160b`) | Both pinned a tuning, not a promise. The new values are as exact, and the swamp test that had failed passes unchanged |
| The bound on a proof's references leaves out missing readings in the window (`8e52aa7`) | Those point at batches that the proof carries anyway. The test also rebuilds without them, so it gains nothing by them |
| The checker ignores faults of a machine that a process has left (`a6f91cf`) | That copy is not the process. Its repairs no longer end real faults either, and three plants hold both sides |
| PostgreSQL's rows are decoded outside its wait (`e68f58a`) | It favours PostgreSQL. The row check reads the same rows in another order |
| `FuzzTagIsHMAC` (`adaaafd`) | It follows the remembered tag to its new place. One attack drill gave the same JSON before and after each of the simulator's three speed-ups |
| The second judge counts identical copies of a reading once (`191ee9b`) | During a move both sensors processes took one slot, with one value and place, and it demanded two rows of a series step. Versions that differ still count apart. Another model gave this verdict |
| `TestProbeBurstsFollow…` (`5f8aa09`) | It pins a new pacer, with exact times in eight cases for seven. The test that queries rest on fresh probes is unchanged |
| The recovery benchmark fills only the past (`5794b64`) | Readings from the future rightly stopped the control processes. The wipes and the row check are the same |
| `TestCompactionsKeepUp` writes three times as much (`c451d3f`) | It had read a count while a compaction ran. A scheduler that starts none still fails, by stalling the writes |
| The datagram tests' `exchange` (`838da1c`) | It had flooded the socket's buffer. It now awaits three datagrams, and skips no event |

## Looser, and left so

| Change | Why it stands |
|---|---|
| A radio cut may take 10 minutes to show in a sparse network | The 3 s is promised at the default density, and the promise says so. Meanwhile the slots are silent gaps |
| Alarms within 3 s, not 1.5, asleep with a tenth of relays hostile | No target covers that case. It does show what sleeping costs |
| The masking test runs 8 minutes before it wants a suspect | The target is half an hour. It rests on one seed, so it guards against breakage and measures nothing |
| The campaign waits for all copies before it replaces the next disks, not 90 s | The promise has "a recovery between", and the runbook says to wait. It goes by the system's own status, so a false "three copies" still loses a reading and fails. The wait ends in failure after 4 minutes |
| A modelled backhaul queues 30 s, not 16 MB | The link is as full during an attack. What went is a queue of nearly 9 minutes at 256 kbit/s, which outlived its sender. Recovery after a swamp is easier for it |
| The `besieged` benchmark | The crowd is harder, with a name for each client, but the measured client now has the duty token and the crowd has not. That is the target's case; the figure says nothing of a crowd that shares the engineer's token |
| The campaign wants an alarm only for an altered segment that is filed (`5786ea3`) | A draft stands in for nothing. It now alters a filed one as well, and 12 of the 15 seeds in 1 to 25 that seal still demand the alarm; the others replace the disk or expire the copy |
| A receipt need not be on a node that has since thrown its store away (`44f4220`) | A lost disk was excused already, and this dates the loss truly. A node that rebuilds just *before* it confirms is excused too, for those seconds |
| An enrolment given while all three holders were stopped may be unknown for 15 s more (`4747043`, `c59f3bd`) | It was never confirmed, and no other replica could read it. With one holder up the rule is as before, and the test holds both edges |
| An action on a wide alarm is owed only while each of its subregions has two sound holders (`cf048ee`) | A repeat may be filed in any one of them alone. A first action, which is in all, gets the same leave, which is more than it needs |
| One pass of the runbooks on machines was judged with `--skew 70ms`, after 50 had failed | The flag states a fact, and the clocks were then measured at up to 58 ms apart. The same recording was judged again. Only the two rules that compare clocks had broken, by 1 to 7 ms in the printed cases that were read. The reader did not repeat the measurement |
| The second judge allows a pending entry newer than `lag` in an `unavailable` part (`8c79c8e`) | The watermark does not hold there. The rule had not failed. Two other readers gave this verdict |
| The relay's tests pin it to the cut-off replica at first (`41f1d98`) | They failed once on two busy cores, for a cause that was not reproduced. A relay that has left that replica before seeing its alarm does not show it until the heal, as the promises' limits say. Reading this change found that a cut-off replica's later records were not relayed; that is fixed, with a test |

## Since `99ce283`

Another model, which wrote none of them, read these. The link's tests in control, storage, catchup, httpapi and the simulator are in [the next section](#the-relayed-link).

| Change | Verdict |
|---|---|
| Checker: a creeping clock excuses any time on an answer with an `unavailable` part | **Tightened.** The other parts could be `complete` for a wrong window. Now every part must be `unavailable` |
| Checker: readings across a border count for `within` | **Tightened.** The subregion's own counted with them from anywhere in it. Now both sides must be near that border |
| Checker: a rule may be met up to 58 s before its alarm opened | Looser, and stands. Readings up to that late open an ordinary alarm by design. The rule must still have been met, and an alarm that is owed is still due in 5 s |
| Checker: an unheard spare's unacknowledged reading need not be counted | **Tightened.** Not once the spare is enrolled, or an answer has shown an earlier reading of it |
| Checker: an alarm is owed although some clock is wrong; a late alarm stands only by its last stage | Stricter |
| `TestTheWatermarkStopsJustBeforeTheNextGap` may stop at the second slot of a silence | **Tightened** to slots of the query's kind. The leave is needed, since a digest can make that slot a gap, and the test now checks that |
| `TestTheRulesShownAreTheNewestThatFit` | Stricter. It had expected rules to outlive their revision, which a rekey must be able to void |
| `TestAStolenKeyCannotFrameTheRekeyedNode` | As strict. The old key's batch is now refused in the live chain, and the old case follows in an earlier chain |
| `TestABackupOfAProcessThatLacksASegmentIsUnsure` | **Tightened.** Its replacement restores the backup, but had dropped the check of `Unsure`, which still holds |
| `TestABackupIsUnsureOfAnotherShardsSegment…`; the catalog's `WholeSince` | Looser, and stands. The backup waits for the segment, and is still unsure of an owned subregion that needs one whose originals are gone |
| The webhook's `TestARefusalIsNotRepeated…` | **Tightened.** It had pinned the loss of an event, but nothing bounded the retries that replace it. Now the attempts are counted |
| `--stop-on-death` | As strict for the new rule: a restart that stops nothing else, and status 1 at the second death |
| `hide` and `hide-batches` | **Tightened.** Together they cover the old `hide`, but the campaign always wiped a node after `hide-batches`. In odd seeds it must again recover unwiped |
| `rewrite-log` | **Tightened.** It pushed both histories, which handed over the proof. It now pushes the first, and gives the second only when asked |
| `swamp` | As strong as it can be. It sends the same to each control process, reaches the backups through them, and adds false shares and receipts |
| A cut from the backups also cuts control | It is one cable now |
| `TestAReplicaLeavesADangerToOneThatHasJudgedLater` | It had pinned the fault that muted a replica. Its replacements demand the opposite |
| The plant `holes-go-unseen` names another rule; `TestShrinkKeeps…` has no floods | As strict. The first is now caught before a segment can fill the hole, and the second keeps its assertion |
| The console's held rows are scrolled at a set width, not on a small screen | As strict. The same selection, focus and scroll must last |
| The certificate's warning, the token's name, the rules' revision, `tools/audit`, and the other edits of tests | Moved, renamed or added to, with the same assertions |

## The relayed link

A third model, which wrote none of them, read these.

**One lost case had hidden a fault.** `TestANeighboursForgeries…` had held adoption to 8 KiB on a narrow link, and that case went with the old link, as did the backup's limit of 32 KiB a batch.
The attacker `swamp` still sent 30 KiB batches without a pause, which kept its neighbours' ration for adoption spent. With 512 reports a batch, the ration refilled between batches, and 34 KB went into an honest
node's chain at once. On `storm-cellular` that made a neighbour `unavailable` for 17 to 39 of 1,396 queries, in 3 seeds of 3. The ration is now saved for 4 s, not 20, and none of 12 runs on three links had such an answer.
The test again bounds the burst at 8 KiB. Those runs set `junkReports` to 512 through an overlay; `swamp` itself is unchanged.

| Change | Verdict |
|---|---|
| A backup's limit of 32 KiB is gone | Looser, and stands with that fix. A batch is bounded at 260 KiB and by the ration, and an honest one still at 32 KiB |
| `TestFreshReadingsPassABacklog` allows 12 minutes | **Tightened** to the 3 that it first had. The subregion is now `complete` after 75 s |
| `TestAttack` | **Tightened.** It looked only after 170 s. A lie must now be `suspect` within 10 s, and `hide` is after half a second |
| `TestAttack/hide-batches` expects `unavailable` | Looser, and **a miss of the target**, which wants `suspect`. The batch never leaves the node, so it earns no receipt and there is no signature to hold against it. **Tightened** to `unavailable` within 10 s. The node-down alarm did not tell it from a broken node. It is [now named](kept-back.md) within 10 s |
| `TestReplyToAnEarlierProbeIsNotFresh` has one replica | **Tightened.** It runs at the leader and at its follower |
| `TestAReplyThatNamesOnlySomeTips…` | **Tightened.** The earlier whole reply does count for its own round, once read. The test now demands just that round |
| `TestAForkPutsTheTime…` waits 8 s, not 5 | **Tightened.** The target allows 10 s, but nothing looked meanwhile. Every answer until then must be `unavailable` or `suspect` |
| `TestWhatASwampedBackup…` | **Tightened.** It first asked after 10 s, where the old test asked at once. It again demands the row at once, now at both replicas |
| `TestACapturedNodeCannotFill…` allows the saved burst | **Tightened.** It took its bound from the code under test, and now has the documented 30 minutes of 10 KiB/s. The simulator's test adds a cheat on a fast link, which can spend all that at once |
| The outage test expects custody notes | **Tightened.** They are no receipts, and the test says so. It adds the node's own alarming reading, which must get none |
| The simulated operator skips a replica that is cut off | Stands. Seed 3415 was replayed at `188a257` without it. The cut-off replica took an enrolment that it could never confirm, and the checker held the other replica to it. The API refuses that request, and `TestAProcessThatReachesNoOther…` shows so. An action just before a cut is still taken |
| `TestOneConfigurationServesEveryBackhaul…` | Looser by just what the targets concede: 350, 550 and 1,050 ms, against 301, 468 and 937 measured. It adds that a dead node does not move the p75 |
| A far node is given up after 700 ms, not 500; a start waits 6 s for a node, not 4 | As exact. The first is the documented allowance for jitter. The second only puts off being ready |
| `TestWhatACutOffBackupConfirmed…` | As strict for what can still happen. A backup now hears of a rekey on the link that brings its batches. The readings are on its disk alone, where before the control disks were kept |
| `TestABackupCannotAddToALog…`; `TestABatchUnderAReplacedKey…`; `TestAReceiptNeeds…` | Stricter. The first shows that the batch was fetched, the second that an old key earns no shares, and the third has two more forgeries |
| `TestANodeLogsNoMore…`; `TestOnePeersUnsynced…`; `TestUntil…SignsOfLife` | As strict. They follow the ration to the control center, the queue to each log, and the word on revisions from two peers to one current control process, which is trusted |
| `forked`; `TestAReplyCountsOnlyOnce…`; the revocation's and the thief's stories | As strict. They reach the same state by the new route, with the same assertions. The old `forked` killed its second replica too |
| `TestTheDateIsRightThough…` holds the wrong clocks for longer | As strict. The keeper now waits for the sensors before it follows, and the test still demands that its time has run ahead |
| httpapi's cut also severs peers | As strict. That is what leaves a replica alone now. `TestANodeThatOneReplicaCannotReach…` has the other case |
| A plant of the checker gains a captured sensor; `TestShrinkKeeps…` | As strict. Without the sensor the plant would break the new rule against false accusations too |
| The studies count that rule as false alarms | As strict. The rule is new, a run without an attacker counts each such alarm, and one with an attacker has only three subregions. A false proof is still a broken promise |
| Checker: an enrolment may be lost with its only disk | **Tightened.** Not once it was confirmed |
| Checker: an enrolment binds nobody if a process died before confirming it | Stands. Its operator has been told nothing yet |
| The sequence for two histories leaves long paths in calm weather | Looser, and stands. By its author's measurement that radio lacks 7 to 9% with no fault, so the seed tested its capacity. That was not measured again |
| `TestCutOffControlsAlarm…` lifts the transmit budget | Looser, and stands. Its assertions are the same, but at the default budget a silence behind that detour no longer raises its alarm as soon |
| The catalog's tests; reminders of horizons; the second judge's samples | As strict. They follow requests to their new route, and `TestWhoeverHasMissedHorizons…` takes the place of the periodic reminder |
| `TestSensorsThatDrownBehind…` drowns 60%, not half | **Looser, because the system now sees less.** With half, the test fails: no alarm opens in 330 s while the node is out. That is the price of fewer false alarms on detours, and [the manual](../docs/alarms.md) gives the shares |
| The campaign looks for no hole in a store that awaits its scrub | Looser, and stands. The judge cannot read such a store. The plant `holes-go-unseen` is still caught |
| The second judge accepts two copies of a captured primary's log | Stands. Nothing makes a cheat keep its own copy. It does not check that the missing one is the cheat's |
| The campaign finds a reading on a disk by its value, not only its slot | Stricter for copies and receipts, where a forgery had passed for the reading. **Tightened** to do the same in segments. The rules on sealing and expiry no longer see a forgery that stays in a slot, and were never about those |
| The second judge lets an alarm begin 2 minutes after a danger, not 75 s | **Tightened.** That fits an ordinary alarm, which is dated by the readings' arrival. A late alarm's `during` is dated by the readings, and is again held to 75 s |
| The failover benchmark drops the alarms seen through the proxy | Looser, and stands. Their status and their list can come from different replicas. The direct load watches each replica meanwhile, and the proxy's answers and streams are still checked. Nothing checks its lists of alarms. The script was read, not run |

### Two planted bugs

**Counts that follow the largest subregion** survived 200 seeds. The checker takes the rules as they are given, so only a flood that raises no alarm at all could show it. That takes about six sensors, calm weather and the default rules.
Of 19 seeds with a small subregion, two had six sensors: one in wet weather, and one with rules of its own. Drawing smaller subregions in calm weather caught it in only 1 of the 19, and was not kept.
The campaign now holds the default rules themselves against each subregion's size.

**A copy that refuses a rival branch** loses nothing in the campaign any more. Nodes used to push to their backups, so holders could be left on different branches. Now all get the control center's, and `rewrite-log`
pushes the history that its receipts rest on. The rival only lacks readings, so with the bug the cheat is `unavailable` until it is wiped, and is never proven. No rule of the campaign demands a proof, since faults can rightly prevent one.
`TestAttack/rewrite-log` fails on the bug, as well as the directed test. To lose readings, a cheat would have to give two leaders different histories, each with receipts, and no attacker does that yet.

## Since `5eafead`

A fourth model, which wrote none of them, read these. Main passed every tightened form as it stood.

| Change | Verdict |
|---|---|
| Checker: an unconfirmed enrolment need not bind once any control process has been out | **Tightened.** That excused an order which all three holders had, and the case "it died later" had gone from the test. A control process must now have been out within a second of the order, or else every holder too. Seeds 1314119 and 3415 pass, and 12 that draw an enrolment among faults of both tiers |
| Checker: a confirmed enrolment binds though all its holders had stopped | Stricter |
| `TestReplicasShareRecords…` retires where it enrolled | **Tightened.** It runs with both. The enrolment must spread as before, and must never be confirmed |
| `TestOnlyEchoesFromManySensors…` is gone with the gauge | **Tightened.** Two of its three cases demanded an alarm for a dropper of 6% in a flood, and went with it. `TestNeedlessResendsHideNoDropper` has the same seed and limit, and demands the alarm in all three |
| A primary that is cut off gives custody notes for alarming readings too | **Tightened.** The storage test is as exact, but nothing took over its reason. A sensor that left such a reading to its primary passed the sensor's tests of custody and outages, and now fails one |
| The pacer's three tests | **Tightened.** They pinned a tuning that is gone, and the new test is as exact. It had lost the node whose link breaks during a sweep, and the order in which the sweep begins again |
| `TestANeighbourThatKeepsOn…` has a new honest neighbour for each train | **Tightened.** The old form fails, since allowances now count trains. Nothing showed that a steady neighbour gets through. One that brings the allowed two trains a minute must now, beside a flooder |
| `TestAttack/flood` lets the far subregion be `gaps-explained` | **Tightened** to silent gaps. The old test was wrong, since a jammed sensor could have walked there. The new one already wants every reading that was taken there |
| The plant `receipt-before-naming` | **Mended.** It named a test that had been renamed, so it could not be caught. CI now checks those names |
| `TestABatchIsNamed…` waits 3 s, not 2; 16 urgent batches are saved up, not 20 | As exact. Both pin a tuning, and no receipt goes before its batch is named. The tests that only name a span of the ladder follow it, as they followed their own constants |
| The sealing rule looks only in batches that were logged `seal_after` and two minutes before the end | Looser, and stands. A late repeat rightly stays with its new batch, and the first copy is still held to the rule. `nothing-is-deleted` is caught at seed 1 |
| "Labels return" lets the operator clear a late first alarm | Looser, and stands. The alarm must be the subregion's only one and cover the storm's end, and the labels must then return with no excuse. One with no attacker near still breaks the rule against false accusations |
| `TestTheLossAssumed…`: 0.6 for a resend after an arrival, not 0.12 | As exact, but the detector takes less from such a loss. No test of how soon it alarms was eased |
| The ration: a peer's batches are read even when it is spent | **Looser, because the system allows more.** Refusing them kept replicas apart for minutes. The primary still pays, by four routes, but its debt ends after a minute, so with the largest batches a cheat can [gain half a ration for each replica](one-ration.md). **Tightened** by a test with two whole replicas, which holds one that begins new chains at both to one ration |
| `TestAFetchIsAwaited…`; `TestANodeLogsNoMore…` | As strict, and stricter. The fetch beyond the ration moved to `TestAPrimaryIsAskedForNothing…`, and a node's burst is held to a minute's worth, not half an hour's |
| A full train has 196 digests, not 192; the other tests of carrying | As exact. Their digests now have true stamps |
| `TestTheSecondHolderOfAChange…` waits for the clock to move | As strict. A change in the same millisecond as one that the revoker knew was made before the revocation |
| The layers test, for a rule of the linter | Stricter. It orders all nine folders. An import of `world` that was put into `node` failed it |
| `.ci/run` | As strict. The same packages are vetted, linted, tested and raced, and a failed job in the background fails the run. Tests are built with Pebble's Go version of a compression that no store uses |
| Checker: a network that grows | As strict for one that does not. After a change of retention the shortest holds for the whole run, which is more leave than it needs. An added subregion that has an older backup is not checked for adoption, since it [adopts nothing from that one](growth.md) |
| Checker: a spare that was revoked before its first report is never heard | Stands. Its receipts bind nobody, and the test has a later revocation that excuses nothing |
| Checker: an alarm may say "stopped" only of stopped sensors; a stream's late entries are judged; `TestAttack` wants the cheat named in 10 s | Stricter |
| The campaign draws growth in one seed of six | It has dice of its own, so every seed keeps its other faults. A seed that gains growth no longer replays as it did |
| PostgreSQL may be compared with one control process alone | Looser, and stands while such a figure says that storage is not counted, as the benchmark's output does |
| The simulator's `ProveAndVerify` gives no verdict for an expired window | As strict. The server refuses that proof too, and a test demands the refusal there and a proof just after |
| `TestCSV`; `TestANetworkGrowsUnderLoad…` | As exact, with a part's start; and stricter, with an interrupted command |
| The cork's test; `TestABadMix…`; the measure of danger alarms | The cork is gone, and the others have moved |
| The last reader's own two: sealed readings by value, and 75 s for a late alarm | Both hold. A late alarm that opens within 2 minutes still passes by that, but its readings are at least 58 s older, so they lie within the 75 s |

### Attackers and the radio

The radio's and the backhaul's models are the same, but for moved files and room for added sensors. The flooder of trains is stronger, by [its author's figures](trains.md#junk-that-relays-can-tell).
`mask-quietly` drops less in a deep flood, because it keeps just under what the detector tolerates, and that has fallen.

The protocol has one new lie, that a relay is shedding. No simulated attacker tells it, so the campaign and the studies do not meet it. Only the detector's own tests do.

### The planted bugs

All 45 are caught: the 11 of sealing and recovery at `712d2d7`, and the rest at `e507fd6` with the tightened checker. The slowest took 84 seeds.

One run showed a fault that its plant does not explain, and it is **open**. With `danger/share-is-ignored`, which only adds alarms, seed 48 breaks "every acknowledged reading is on all its holders".
A filed segment on storage 1 was altered at 9m30s, and its reading was still missing there 4 min 12 s later. The round of checks is meant to take twice `seal_after`, which is 4 minutes in that seed, so it leaves no room.
That the round ran long is a guess, and was not traced. The seed passes without the plant.

## The last tightenings and corrections

A fifth model, which wrote none of them, read these at `acc98f5`. The first forms of the second judge's new drills and rules were never committed, so it judged those by [their author's account](independent-check.md#where-the-new-check-was-wrong).

| Change | Verdict |
|---|---|
| Checker: the narrower excuse for an unconfirmed enrolment (`c673bd0`) | It is stricter. Whatever it excuses was excused before, and its test has cases on both sides |
| The other tightenings above (`c673bd0`, `0e11a8f`) | They are stricter, since they add cases or assertions and remove none. The dropper's test has its old seed, share and limit. All of them pass |
| `backlog` waits 150 s after a wipe, not 90 | It is looser, and stands. No page promises a time for the copies, and in the run at `acc98f5` a status last showed one missing after 114 s. Three copies are still demanded, but a refill that is 30% slower would pass |
| `growth-attacks` rekeys its `hide` node | It is looser, and stands. Nothing can make a captured node answer, so the old drill was wrong to want its subregion available. The rekey comes before the last two wipes, which no longer meet that attacker |
| `growth` and `settings` put the comment on the first command | It is as strict while that command succeeds. The command is allowed to fail, and its comment is then not demanded |
| An answer may leave out an added subregion that has taken no reading | **It is looser than it needs to be, and that is open.** The old rule was wrong to want a subregion that had not begun. The new one also excuses a subregion that has begun and whose sensors are all silent. A form that goes by the subregion's start passed on that run's records of `growth-small` and `growth-attacks`, but is not in the judge |
| `orders` kills the sensor again, and the first enrolment counts (`ee10a06`) | It is stricter. An enrolment can now only end an excuse, and no longer excuses the past of a sensor that was never retired |
| `theft` pauses two replicas and kills the others | It is stricter, since the earlier scripts never split the network. The rule on withdrawal was checked 63 times in that run |
| Checker: a spare that was revoked before its first report is never heard (`11ce5bc`) | It is looser, and stands. The old rule was wrong, since a revoked sensor's claims are ignored and a spare owes nothing. A later revocation excuses nothing, as its test shows. A spare that was enrolled and then revoked before any report also need not be counted in `retired`, which is more leave than it needs |

## Rules, asking again and the webhook

A model that wrote none of them read these.

| Change | Verdict |
|---|---|
| Checker: a silence alarm may say that the storage node is out, if it has been for two periods | **Tightened.** That passed the alarm however well the detour worked. A quarter of the subregion's readings must now have found no witness. It stays looser for a node that is only cut off, whose witnesses nobody hears of |
| Checker: `standing` and `lateIsDated` go by `during`; a silence is owed after a clear; an ask is owed after a calm | As strict, and stricter. `during` is set for just the alarms that were `late` before |
| Checker: `rulesIn` reads patterns | Stricter. It would have demanded nothing of such a rule |
| The campaign's `checkDefaultRules` passes over a rule that a later one replaces | As strict. Every rule in force has the same bound, in every subregion |
| `TestTheDefaultsFitEachSubregion` | As exact. It pins the new form of the list, and each subregion's counts are the same |
| `TestARefusedEventLetsLaterOnesPass…` | Stricter. The old test demanded the loss. The 30 more attempts are one for each 2 minutes of its hour |
| `TestAStoreKeepsItsWebhook…` asks `Active` | As strict. The sender's loop goes by the same address |
| `TestSensorsThatDrownBehind…`; `TestCutOffControlsAlarm…` | Stricter. Both easings that are listed above are undone |
| `TestAProcessJustBackFromAPause…` wants 5 s, not 15 | As exact, and now the manual's figure. It also shows that the pause itself does not count |
| `TestACopyMarkedAsDelivered…` | Stricter. It wants the original by its deliveries, where it counted one wagon |

## The rest since `2a44dd6`, and the recorder

Another model, which wrote none of them, read these. It also held the recorder against its first form, whose 25 drills and 88 promises are unchanged.

| Change | Verdict |
|---|---|
| The simulator's client asks again, unjudged, if the clock was set ahead during a query | **Tightened.** A server refuses such a query, but its test passed with that refusal removed, since the clock was still unchecked. `TestAClockThatIsPutRightAndVouchedFor…` fails without it, on all four routes |
| Recorder: a spare that was enrolled after the backup owes nothing | **Tightened.** It was excused for good. A receipt after the restore now ends that |
| Recorder: a refilling replica may charge a slot next door | **Tightened.** Not in an answer that vouches for the subregion which has the reading. The rest is needed, in two runs of four |
| Recorder: a series before an added subregion; the tokens and alarms of a replica that reaches nobody; `may_refuse`; `beyond` | They stand. The first two demanded a wrong answer, and only new drills use the others |
| The seven tabs have no timeouts | As strict about connections, which it now counts. With seven streams allowed it hangs. With the timeouts put back it passed three runs of three |
| `TestAConfirmedEnrolmentIsMet…` takes the replica back to an old disk, where it had been down | As strict. The old case is no longer confirmed, which `TestAnEnrolmentNeedsEveryHolder…` demands |
| `TestClocksThatPart…` wants an acknowledgement where it wanted a refusal | **Looser, because the system allows more.** An acknowledgement or note may be dated early by a slow peer's error, 70 s in the test, but never ahead |
| The manual gives a lying backup more than 12 s in three states | **A weaker promise** than P17 and P82. An honest backup looks the same there, so cutting it short would allow a wrong `complete` |
| `TestSensorsBehindAFullPath…` looks after 5m30s on three seeds, and wants two alarms by 5m | **Looser in time for the old seed, and stands.** Its alarm now opens at 5m02s. No time is promised for an alarm about living sensors, and ten seeds averaged 248 s before and 244 s after. The wording, which is the test's point, is checked on three seeds |
| The two tests of how soon a radio cut shows | Stricter. They follow the limit from 16 neighbours to 8, on both sides of it |
| The flood in soaked soil covers 60%, not 95% | As strict. It passes with both |
| Checker and second judge: boils, rises, added subregions, each retention, what was shown, lost disks, another shard's restart | Stricter. Each excuses only what was excused before |
| Campaign: an action may go if every replica loses its disk while storage is cut off | **Tightened** by its author. It had excused wipes at any distance, though the action outlasted wipes 5, 20 and 60 s apart. Now not if the replicas had 15 calm seconds between |
| Campaign: a minute more for readings whose way to storage was broken | Looser, and stands. The others keep their time and their 5%, and the late ones must still come. No other check gains the minute |
| Campaign: two minutes more for a refill while a link is three quarters full | Looser, and stands, since the link bounds it. It must now be a holder's link |
| `swamp`, `wipe` and `rollback`; the campaign's rarer faults | Harder. The new faults have dice of their own |
| Proof versions, the plants' places, each process's copy of the plan, and known issues that became tests | As strict, or stricter |

## Checked by the testers of the fixes

Each of these was read by a model that had written neither the fix nor the test.

| Test | Verdict |
|---|---|
| `TestALateAlarmCloses…` expects `opened` where it had `grew` | As strict: it still compares the whole sequence |
| `TestASpareHeardOnlyInUnreadHistory…` expects a gap | As strict, but the spare is now known from a record too |
| The tests of enrolments that now need every replica's word | As strict. In `TestAWipedHolder…` the enrolment is rightly unconfirmed at first |
| The clock tests that were expected failures | As strict or stricter |

## The checkers' latest excuses

A model that wrote none of them read these.

| Change | Verdict |
|---|---|
| Checker: `mayGoUnnoticed` lets a revoked sensor's slot go that was shown only as a band | Stands. The manual says so. The slot must still be excused and counted, and a row still binds |
| Checker: `Untaken` | Stands. It needs that no control process has the edition, and ends with the subregion's first reading |
| Checker: `unmeasured` sensors | Stands. The world records it from the probe, whatever the system does. It ends with the hole, and excuses what any sensor's fault does |
| Simulator: a removed replica counts as wiped | Stands. The simulator does wipe it, and the fault lasts no time |
| Simulator: an action under a wrong clock is judged by its true time | Stands. It is wider than its case, since one wrong clock is enough, but a date that is too early would excuse more than the true one |
| `TestOnlyARepeatedActionOnAWideAlarm…` | **Tightened.** Any earlier action made a repeat, even a note. It must now be of the same kind |
| Campaign: `onlyAmongFresh` | Stands, and now has a test. One batch without a fresh reading, or a segment, ends the excuse |
| Campaign: `clearsAgain` | **Tightened**, and now has a test. It also excused a false alarm in a run with no attacker |
| Recorder: `together`, for P49 | **Tightened.** A storage node's wrong clock or slow link counted as its failure. It must now be stopped, paused or cut |

That model also made three changes of its own, which nobody else has checked: the checker's `lead` and the campaign's `longInDebt`, both [for failing seeds](bugs/t04-campaign-blind-spots.md),
and the count in `TestReplicasComeToKeepTheSameOfARevokedSensor`, which is 5 now that each of its two revocations [takes two revisions](bugs/x-revocation-takes-a-row-back.md).

## Excuses that were narrowed, and a drill that relied on luck

| Change | Why |
|---|---|
| Checker: an alarm that a look missed may be older than that look only after an outage of its own shard | A slow process, or another shard's fault, had excused it too |
| Campaign: an order may be dated later than its clock only by twice the tolerance | Any date had been accepted |
| Audit: `refused` needs a 503 | Any failure had passed |
| Audit: `growth-small` waits up to 90 s for its restarted replica before the second `grow` | The first `grow` used to wait that long for it, and is now refused for want of a quorum. The second must still succeed at once. A first replacement repeated it on status 3, which its second reader found looser |
| The simulated `rewrite-log` [no longer trips over its own forks](bugs/x-rewriter-unavailable.md) | Its second reader calls it less hostile: it no longer gives wrong heads, digests or tips by mistake. No assertion was loosened |
| Campaign: it alters no segment's last copy | In seed 9510003, with two holders, one had lost its disk and both replicas theirs, in an outage that lasted until the campaign flipped a bit of the fourth copy. Nothing could repair that. With any other copy left it alters as before. Its second reader found that a replica which had been refilled did not count, and it now does |
| The sealer's rig strikes the periods that wait to be judged | It runs no danger monitor, and a deletion now waits for that. Its tests and their times are unchanged |
| The script that first showed [W2](bugs/w02-short-lists-look-whole.md) | **Wrong at its end**, says a second reader. It wants an unmarked list from a wiped replica whose twin died in the same outage, and the two may have confirmed something alone. Restarting the twin before the last look would hide the bug, so it is replaced by that together with a run in which both replicas are wiped. That fails with the bug put back, and passes without. `TestAHoldersReplyIsNoReadingOfItsRecords` is the same run |

## Read by the testers of the later fixes

Each was read by a model that had written neither the fix nor the test. Those that were found as strict or stricter are left out.

| Test | Verdict |
|---|---|
| `TestRecordsAreInDoubtUntilTheyHaveBeenRead` | Weaker, since the rule for new disks hides the first bug. `TestAHoldersReplyIsNoReadingOfItsRecords` was added for that |
| `TestEveryListOfACutOffReplicaSaysSo`, and the API tests' `eventually` | Slightly looser, on [a stalled machine](bugs/x-tests-on-a-stalled-machine.md) only |
| The tests of a root's dates | Slightly looser: their set-up counts towards a bound of 1 s. One now revokes after the outage, not in it |
| The console's move to a twin that reaches another shard | Slightly weaker: it is checked only for a process that is `up` |
| Two tests of a node that speaks as a peer | The door now drops those messages first, so they no longer reach the checks behind it |
| Campaign: the last copy | Slightly looser where a replica has kept its disk but lacks the segment |
| Recorder: `locked_out` | A little too loose. It also excuses a reading that was logged before a revocation and acknowledged after it, and counts a revocation that was not confirmed |
| Recorder: `cheats` accepted `unavailable` for `rewrite-log` | **Tightened** to the manual's `suspect` |

## The recorder's own rules

The model that [checked the promises](promise-check.md#with-seed-7101) read the first two, and wrote neither.

| Change | Verdict |
|---|---|
| Campaign: `marooned` | It stands for two replicas or more: both disks that had the action are gone, and a repair or a holder's copy ends the excuse. **Looser than P57 in two corners.** With one replica, it would excuse an action that had wrongly been confirmed on that disk alone. And any rollback or damage counts as a loss, even if the action outlasts it |
| Recorder: `together` | **Tightened.** Any `node-down` that named the control process passed, once any storage node had failed within 6 s. The alarm must now cover that node, and a captured one must be a storage node. It still does not demand that the two are one alarm |

It made the following changes itself, and nobody else has checked them. The 77 records of seed 7101 got the same verdicts under the changed rules.

| Change | Why |
|---|---|
| `locked_out` counts only a revocation that was confirmed, or is in the operator log | Stricter. The truth log does not say when a reading was logged, so `revocations` now asks for each sensor's rows until its order. A row that was shown is owed. One that was logged after the last such query is still excused |
| `cheats` lets `hide` be `unavailable` after a time in which no replica ran | The drill was wrong, and failed by chance with seed 6201. `hide` refuses to send a batch again, so one that no replica took stays unread. The brief lets no unread log count, and the manual has always let a captured node make its own subregion `unavailable`, with an alarm |
| What `cheats` demands in return | The reason must be the unread log, a `node-down` must open within 80 s of the restart, the node must stay proven, and each withheld row must be shown. Before any such outage, and for the other five attackers, only `suspect` passes. The drill now goes on: it forces that state with 30 s of no replica, ends `hide` at 435 s, and wants `suspect` again 30 s later. The 80 s are the manual's 15 s and a minute, and 5 s to spare. A first limit of 75 s was too short by 1.4 s |
| A slot may have a second version | Only where the truth log has the captured sensor vouch for one. Either may be a row or a band. The true one is owed once it has been shown, and otherwise a row or gap is, if every version that was told is in range |
| A row's `km` is not checked where the truth has none | The first release recorded none |
| The doctor thins only a stream whose changes have rows, and revives only a token whose revocation was confirmed | In one run each of `loggers` and `upgrade-second` it had spoiled nothing, and then blamed the rules |
| A silence alarm may call sensors stopped in `jammed` | Only next to the jam, and if three sensors there had had two readings in a row go unheard. P97 speaks of storage that is out |

### Their second reading

Another model, which had written none of the product or the recorder, held those changes against the promises and the manual. Nobody has checked its own changes, but `doctor.py` tries the new rules on spoiled records.

| Change | Verdict |
|---|---|
| A slot may have a second version | **Looser than P1 and P4, and tightened.** A stored true version was owed only once it had been shown, so a second version could hide it from every answer. It is now owed from its receipt, unless the other version is ever a row and so can account for that. A slot with a receipt must have a row if both versions are in range, a second version that was shown must stay, and two rows of a slot must make the part `suspect` |
| The same, in the truth and the counts | **Tightened.** Any sensor's second line without `km` passed for a second version, and now only a captured one's does. `totals` could be short by every such slot of the window, of any kind or place. With no filter it must now be short by exactly the slots that have two rows |
| A row's `km` is not checked where the truth has none | **Looser than P2, and tightened.** Any `km` passed, also in this release for a reading at km 0. The excuse now ends at the first line that has a `km`, and the row must lie in its subregion. So must a second version's |
| A silence alarm may call sensors stopped in `jammed` | Right in kind: the jammers' own reports do not get through. **Looser than the manual, and tightened.** That says "stopped" only while reports get through from both sides, which the rule now demands of the alarm's opening. The whole alarm must be next to the jam, not just one of its subregions, and it may count no more sensors than went unheard. A later change from "unheard" back to "stopped" is still judged only by its count |
| `cheats` | The old drill was wrong, and the new one's labels, alarm and 80 s follow from the manual. **One demand was looser, and is tightened.** The withheld rows that it asked for came from the same answer, so one that had lost all but one passed. Every alarming row that was shown before the outage is now owed. `hide` no longer attacks during the last queries, but is looked at once more while it does |
| `locked_out`, `together` | Stricter, as they say |
| The doctor's conditions, and notes without a `request_id` in the last minute's list | They loosen nothing about this release. Only an earlier one wrote such notes |

It also made these stricter.

| Change | Why |
|---|---|
| A cut from only the radio must show within 3 s and two round trips in every drill | The rules still gave a sparse network up to ten minutes. `known-sparse-cut` is now `sparse-cut`, with the same scenario and script |
| Each gap that a `complete` window gains needs its own excuse, and the rows must be the same | An excuse for the first gap had covered all the others |

## After the last fixes

| Change | Why | Read by |
|---|---|---|
| A `node-down` alarm may outlast a drill's last repair, if the drill restarted its nodes ten times in ten minutes. That holds for 125 s after the last restart, and the record must show it closed. `disks` records for 30 s longer | The manual has that alarm close after two minutes, and the rule wanted 109 s. It closed after 121 s | The author of fixes, who had not written the change |
| A control process's alarm may be a joint `node-down` from an earlier fault, if under 5 s lay between each repair and the next fault | That alarm had never closed, and named the process throughout | The same |
| The recorder does not doctor away a flood that is too small for its rule to demand | It says nothing about P46 | The same |
| Two tests of doubted lists give a retirement 4.5 s, not 2 | [It is now held for 4 s](bugs/x-enrolment-before-its-retirement.md) in their state | A tester, who found it looser by just that hold |
| The checker and the manual give a radio cut 3 s from 4 neighbours on, not 8 | [The limit moved](bugs/w19-radio-cut-in-a-sparse-network.md) | A tester found the first version, for any density, stricter |
| A stream names excused slots after every break, whatever their count | The old test demanded no `MISSED` while the count stayed, [which was the bug](bugs/x-retired-backlog-in-a-break.md) | A tester, who found it stricter about a missing one, and silent on a needless one |
| The tests of the status 503 with shards | [The rule changed](bugs/x-every-replica-sends-clients-on.md) | A tester, who found them at least as strict |
| The campaign's `noteUntaken` and `checkArrivals`, and the checker's `outThroughout` | [Each was wrong about one seed](campaign-from-9800000.md) | A tester, who agreed. `checkArrivals` is generous, since a second's break earns a minute, and `outThroughout` may take a slow node for one that is out |
| `TestADangerFollowsTheWaterEvenWhileTheViewIsUnclear` demands no alarm only in a process's first 15 s | It had demanded none before the process was ready, [which was the bug](bugs/x-flood-behind-a-slow-start.md) | A tester, who found the old one right only for the old behaviour. No test shows that a wrong clock takes no old flood for a present one then |

## Every test that has lost lines since `2a44dd6`

A model that wrote none of them read the changes to all 63 such files at `abfed583`, and those up to `106a6d59`. What is not listed here or above is as strict as it was. Nobody has checked that model's own changes.

| Change | Verdict |
|---|---|
| Campaign: `checkArrivals` | **Tightened.** A way to storage counts as broken only if it was gone for over 2 s, the time between a sensor's first tries. A sensor that has had one whole minute gets no further one. A longer break still earns a minute, since the backlog may wait for that long |
| Checker: `crowdedOut` and `outThroughout` | **Tightened.** A slow node is out only if it acknowledged none of its subregion's readings of the last two periods |
| The checker's limit for a radio cut | **Tightened.** Its test had become one of density, so nothing pinned the 3 s. It is pinned again, on both sides of 4 neighbours |
| `TestARestoredNetworkHasItsPast…` | **Tightened.** With a replica dead too, it no longer demanded that the backup names the dead node's subregion |
| `TestSensorsBehindAFullPath…` | **Tightened.** The old seed's alarm is due by 5m again, and opens at 4m52s |
| The bound on a proof's references rose from 2 a sensor to 8 | **Tightened.** Only digests need more. Readings are held to 2 again |
| Campaign: `marooned` | Both corners that are listed above are closed |
| Campaign: `longInDebt`; the checker's `lead`; five revisions for two revocations | They stand. The first puts off only an alarm's closing, which is then demanded. The second needs a fault that is new |
| `TestAnActionOnAnAlarmIsDropped…` calls `MayAcknowledge` itself | As strict, since a test of the API demands the refusal too |
| `TestAnUncheckedClockServes…` lets one of several shards answer | Looser, because the system allows more. `TestAProcessThatStartsCutOff…` holds it to the other shards' clocks |
| The console's test follows a sensor that was killed, not the first that is listed | As strict. A living one could come back during the test |
| Known issues that became tests; status 3 for a rotation in a stopped network | Stricter |

Under the two tighter rules, the six seeds that had led to those excuses pass. So did 383 fresh ones with a sparse layout or a long slowness, and 36 runs with a slow node at the end of a thin levee.

### Tests without their fixes

Of the commits from `b567b781` to `abfed583`, 72 changed both code and a test. In 57 the whole fix was taken out, and in the others as much as still compiled, or its deciding line. The tests then failed, but for these.

| Test | Why it passed | Now |
|---|---|---|
| `TestAStreamThatBeginsInABreak…`, `TestAWatchFollowsAStretch…`, `TestAMachineTakesARecord…` | Each tries a new function, and not that the product calls it | `TestAStreamWhoseFirstTryFails…`, `TestTheWatchCommandLooks…` and `TestASupervisorTakesNoRecord…` fail without the call |
| `TestADangerThatABackupHadAcknowledged…` | Its network stops for ten minutes, after which any danger now asks again | It also runs with three. That fails once both rules for a restore are out, and either is enough |
| `TestHoweverShortABreak…` | A later fix covers its case too | Unchanged. It fails without both |
| `TestSensorsThatDrownInACrashLoopAlarm`, `TestEveryPairOfEdits…`, `TestASecondBoilAsks…`, `TestAnAlarmThatAnOperatorCleared…`, `TestARevokedSensorsRowsInABackup…` | They hold what was right before | Unchanged. Each fix has another test that fails |

`a2b84f5a` has a test of its helper only, and `b5c8d240` only that of a known issue, so neither was shown to fail. `e76b39b6` came with no test.

### Later changes, read by the model testers of the fixes

| Change | Verdict |
|---|---|
| Status 3 for a rotation in a stopped network, and four known issues about tokens that became tests | As strict, or stricter |
| Five known issues about alarms that became tests | As strict, by their diffs |
| Two tests of a revocation's positions first have a backup hold the log | **Looser.** Replayed chains that no backup has can now swell a revocation, up to 256 heads a log. That is the price of [keeping a row that reaches a backup late](bugs/x-revocation-names-a-lost-batch.md), and a new test holds the bound |
| The model of where a silence is charged follows the new rule | Right. The test against the true positions is unchanged |
| The tightenings above | Right, and stricter. `wayDuring` adds up separate breaks, so three of 1 s count as one. The old seed's alarm must be dated by 5:00, but listed only by 5:30 |
| Four tests on real processes demanded `complete` of a window from after the backup, once a survivor had joined | That label [was unsound](bugs/x-complete-without-a-lost-growth.md). They demand every row, no gap, and no other reason against any part |
| The planted bug `judged-by-a-time-that-ran-ahead` no longer hides an alarm in 200 seeds | A process whose time has run ahead now restarts, which masks it. The plant takes that restart out too, and **is still not caught** in 200 seeds, so the full run of planted bugs fails on it |
| The checker wanted a length across a border to have its readings near that border | Wrong since [carried ones count there](bugs/x-carried-boil-on-a-border.md), which have no place: campaign seed 95 failed on an alarm for a real flood. Where a side has had a fault, all its readings now count. **Looser than the manual**, since a fault of a backup or a control process counts too |
| The tests of lost growths, of the webhook's eras, of two windows in a query and of stale courses | As strict, or stricter. One had stopped demanding `complete` just before a growth, and does again |

## After 0.4.0

Each change was read by a model tester that had not written it, unless the row says otherwise.

| Change | Verdict |
|---|---|
| Control's tests of a survivor that joins, and the drills `survivor`, `outlived` and `practice`, now salvage and import | They demand the same rows, or more. |
| Their like in `transport`, `deploy` and `cmd/levee` | Most are covered, or mean nothing now. **Two no longer hold,** by reading, if 0.4.0 is upgraded while a survivor has joined and `hosts apply` has not run: its store is not set aside, and its later certificate can lock out the restored node. The changelog says to finish first. Two hold but lost their tests: that meeting a newer certificate locks out the older, and that a move overwrites no lost store |
| Five tests of unmarked horizons, in a network that 0.3.0 restored, were removed | That [lost readings](bugs/lost-horizon-obeyed-again.md). Twelve stories demand the same rows again. **Still looser:** a node that keeps such horizons is not cured until it is wiped |
| The test that a copy which 0.3.0 restored displaces nobody at a radio was removed | **Looser.** Such a copy can displace a node there, but gets no receipt past the real control processes |
| Tests of growth, edits, unseen spells and carried floods follow the one rule for asking | The same floods. Each changed expectation asks more often, or is that an edit changes nothing |
| The checker's grace for a late danger grew with the backlog's age | Too wide. It now counts the ten-minute stretches that have a backlog. **Still looser** than the old 75 s, and ten times what a calm backlog needs |
| `TestNoReceiptUntilBothDisksHaveSynced` allowed a lone primary's custody note | Looser, since a note could hide a receipt. Restored, and `TestNoNoteReleasesAReading` is new |
| Sensor tests read packs, and the convoy's test went with convoys | As strict, but for one that checked 3 resting readings of 10. It now checks 8 |
| The webhook's known issue became a test of the list of open alarms | Looser, since nothing failed if the list was never sent. Two tests were added |
| Logger tests that demanded dropped rows demand a refusal | As strict. So are the console's, but that nothing checks a followed sensor's rate |
| The guard on two witnesses counts only healthy parts | Narrower on purpose, like the other guards |

## A rewriter on a lossy link

`TestANodeThatRewritesItsLogStaysSuspectThroughRestarts` demanded `suspect` of 36 answers on `storm-cellular`, and began to fail at `da4edc7e`. That change only moved the dice: over 40 seeds, 2 of 480 answers were `unavailable` before it, and 1 after.
The rewriter claims batches that it does not push, so each must be fetched, and lost packets had held one fetch past the deadline. `unavailable` is then the right label.
The test now demands `suspect` of 180 answers on the same link without loss. A second keeps the old link, seeds and times, and allows one `unavailable` in a run. Both pass on 20 seeds.

## Since `599d3a69`

A model that wrote none of these changes read them. Nobody else has read its tightenings.

| Change | Verdict |
|---|---|
| A released ledger's rates may have a wider margin | **Tightened.** Any wider margin and any direction passed, in 14 of 18 rates. In 13 only the margin has grown, at most to double, and one is now `unclear`. Today's answers are pinned exactly too |
| The checker is given marked lists of alarms (`Observation.Short`) | **Tightened.** An alarm first seen in one was dated at time 0, which ended the rule that its parts are `suspect`. A last such list also took false alarms off the count. Only stories had such lists. Each has a test |
| Three tests of the relay and five steps of the console went with the old recipe for breaks | **Tightened.** Gaps, repeated breaks and slots ahead of the watermark are in the tests of resuming. A retired sensor's reading and an added subregion were not. Both work, and each now has a test that fails with a planted bug. The relay itself is broken only once |
| A story's roll call is repeated until three minutes bring nothing | **Tightened.** The wait stands, since it is printed and a lost reading still fails. But a later answer covered for one that had hidden the reading. Each must now return it or admit its lack |
| Asks within 1.5 s count once | **Tightened.** That stands, but a place that the second had added made the next ask pass for news |
| A subregion that recovers and returns is a new place | **Tightened.** The manual has it ask again. A marked list no longer shows a recovery, and a danger that is "met anew" is a return, which is a miss. Other flapping still passes as news |
| `timeOnLink` counts segments | Looser, and stands: the link must carry them. It raises only a cap, on time that is earned while a link is busy and the network has yet to recover |
| The doctored flood waits for the drill's own rule (`69f59fb7`) | Narrower, and stands. No rule of the judge changed. It now shares `met` with the judge where every rule counts over 8, but other drills still test that apart |
| Checker: growth while an alarm stands; a way out of a new subregion; a poor site's old labels | Stricter, except that a shard's only replica behind a poor link now excuses an old label. That is the case which the excuse was for |
| Checker: a dead sensor's old gap counts; a past's readings are in no guard | Right. The gap was listed, and those readings were never sent |
| The upgrade tests go back by restoring | Stricter. The same rows are demanded, and a known issue's wrong `complete` now fails |
| `TestATwinThatRestartsBetweenTwoAskings…` | As strict. The restart moved to the world's goroutine, and still falls between the askings |
| The kept answer of a danger that is days late | Stricter. It had pinned a day with none of the danger. Three exact windows replace one |
| A comparison with no answers prints `-` for `0.0%` | As exact |

### Gaps in a window that had been `complete`

`retention` broke P75 once, on starved cores. A replica had just woken from a pause of five minutes, with its twin dead. It had read subregion 1's log, and in another answer of that second it called 2 `unavailable`, with its audit behind.
It gave all 28 true rows of subregion 1, and 11 silent gaps. All 11 were readings taken in 2, by sensors that could have crossed since it last heard them. When next asked, 41 s later, it said `complete`.

That is no wrong answer: a silence is charged wherever its sensor can have been, and `complete` would have been a guess. The recorder excuses the same when the neighbour's node is down. Its rule was left as it is, so the drill can fail so again.

## Since `a8ee8698`

A model that wrote none of these changes read them. Another has read its tightenings.

| Change | Verdict |
|---|---|
| An empty control process's minute stops while a holder's link is full (seed 63900273) | **Tightened.** Any process's wipe excused its twin and every other shard too. The rest is looser than before, and stands: the part must be `unavailable` and list the reading as a gap, which is all that is promised. The seed still passes |
| `TestADateThatGoesBackAsAnOutageEnds…` no longer set the date back | **Replaced,** by a test of the watcher that fails without the guard. The scenario stays under a true name |
| The known issue of two places became a test of seven cases | **Tightened.** It no longer asked between the two versions. It now does, and also after sealing and a refill, as does the test of the proof |
| An action may be lost within 3 s after its holders' cut (seed 64100007) | Looser, and stands. Every holder must have been cut off when it was given, and no holder's disk may have had it |
| A growth is untaken on top of an untaken one, or if only a cut-off process has it (seeds 64100299 and 64105585) | Right. No real command gets that far |
| A story's floods that nobody looked at, and its relapses | Stricter. But it takes a danger's own word that a place is new. Part of a standing flood that returns after a calm says so, and since `ee30eef4` so does an ask with a few unplaced readings, which was a miss |
| A flood's returning half no longer had to be "met anew" | **Tightened** in part. That ask must name a place, and be no reminder |
| A third that drown beside an outage get 320 s, not 90, and four fifths get the 90 | Looser for the third, and stands: the manual gives it over five minutes. **Tightened** for the four fifths, to the manual's 79 s |
| The kept answer's test waits for both shards to find its node dead | Stands. It mixes virtual and real time, and no assertion changed |
| `bench/postgres` compares an entry with the one that came next before | As strict, since every byte is still compared. Its time for a refusal now leaves out clients that ignore `Retry-After`, which are printed apart, so it cannot be held against older figures |
| Three tests in `revision` ask `RuleChanges` | As strict. The clause that went was about a field that nothing read |
| Gossip may put a revision in force before it is saved | As meant, and none is confirmed sooner. The simulator saves at once, so no campaign tries this |
| A start's entries count once the holders have shown them; a series' steps are never `null`; a deadline's test moved; the simulator's guard | As strict, or stricter |
| From `8898a22b`: tests of audits, proofs, sealing and expiry moved to their own packages | As strict, and one gained a case. The cheat's test now asks for its own second audit, which another test shows that a late batch does |
| From `8898a22b`: three checks of excerpts went | Two went with their code. Damaged summaries had to stop the process, and now must change no answer |

## From `25d72119` to `6f922075`

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| P63 counts from the revocation's reply if a replica was unreached | Looser there, and stands: the manual keeps what such a replica showed. Stricter after the reply |
| P62 dates a stream's last event by its arrival in the kernel | As strict about the server |
| An enrolment may be stuck in the process that took it | Looser, and stands. It was never confirmed, its taker was shut out or poor, and the taker is still bound |
| A process that was cut off may restate an isolation alarm | Looser, and stands. The alarm must name that process |
| A simulated query is asked anew when its process dies | Right: its window dies with that process |
| The known issue of a lone primary became a test | Stricter |

The reader made these changes. Another model has read the first two.

| Change | Why |
|---|---|
| `TestConsole` counts streams with its polling tabs in step | The server counts a tab that has hung up until a write fails. The count was 2 in 9 of 300 looks, and in 210 with the tabs in step. It must still be exactly 2 |
| P81 lets a `refusing-backup` node's own subregion be `suspect` | That accusation is true. It must be of refusing alarming readings, name that node alone, and claim no proof |
| Three of `tools/audit`'s 31 rules are back | The recorder lacked them: pending entries are after the watermark (P5), what was acknowledged since it is a row (P4), and an added subregion vouches for no earlier time (P15). The rest were matched by their wording. Nothing checks an added part's `started` |
| Three planted bugs were mended | Of 44, 41 were run and 38 caught. `judged-by-a-time-that-ran-ahead` fails a test of `run/sim`, and is now held to that. `a-late-leader-is-followed` loses a third guard, and `filter-drops-silence` edits the filter that gaps now use. [Both have been run since](#two-planted-bugs) |

## Since `6f922075`

A model that wrote none of these changes read them. Nobody else has read its tightenings.

| Change | Verdict |
|---|---|
| A boil on a border must ask again after a calm (`9ade9e3b`) | Stricter. It asks more often, and two new cases hold the border's one spell |
| The known issue of a dispute that 0.2.0 sealed became a test (`966a3089`) | Stricter. It is given the accusation that 0.2.0 left, without which nothing is marked |
| `refuseRevisions` waits for a save in progress | As strict. Only the setting up waits, and a file that stays for two minutes still fails the test |
| The recorder's restored P15 | **Looser than the rule of `tools/audit`, and tightened.** It went by the first `grow` of any kind, which in `grow-faults` is three minutes before two of the subregions begin. It now goes by each one's beginning, and demands the part's `started`, also in CSV and Arrow |
| Its restored P5 | **Looser, and tightened.** It passed over `unavailable` parts. Nothing may be pending there for longer than the lag. Neither rule had a doctored record, and each now has one |
| Its restored P4 | **Still looser.** It passes over a sensor that is ever given an order, and a slot with two versions |
| The load records bodies, and the check decodes them | As strict. Each has a checksum, and one that cannot be decoded is a failed query, as before. The direct reader is held to `encoding/json` for changes of each byte |
| The checker's `crowds`, and its index of sensors | The same rule, term by term |
| The model of a list of alarms keeps one that has ever named a process | Stricter: more lists must have it |
| An unconfirmed enrolment may go with its taker's disk (seed 66200373) | Looser, and stands. The taker must have been shut out or poor when it took the order, and have lost its disk since, so it is excused only as its twin already was. One that was confirmed still binds |
| Tests of proofs, the detector and carried digests follow new types | No assertion changed |

### Test files that have shrunk since `ae4e4300`

Each test function of those files was matched by name, and compared. The rigs that they call were not read again.

| Files | Verdict |
|---|---|
| `control`: `hindsight`, `audit`, `collector`, `sealer`, `agreement` | Every test is still there or has moved, with its assertions. One gained a case |
| `control/flood` | As strict. Two were renamed, and checks of the words "Their mean rose" went with those words. The rate's direction is demanded instead |
| `control/danger_changed` | Five were renamed, and demand an exact level. The sixth went with its rule. **One expectation fell on purpose:** an edit no longer raises a hidden danger's level |
| `ledger/excerpts` | The check of the watermark moved to `TestViewsChangeNoSilence`. The other two are listed above |
| `campaign/known` | Stricter. The same eight seeds must now break no rule |
| `query/breaks`, `cmd/levee/console_stale` | Covered by the tests of resuming, [as listed above](#since-599d3a69) |
| `control`: `restore`, `revoked_strays`. `cmd/levee`: `outlived`, `restore`, `practice`. `transport/era`. `deploy`: `era`, `outlived` | **Not all as strict.** The losses [listed above](#after-040) stand. One more: the revoked sensor's test no longer restarts the control processes while the readings come in |
| `tools/audit/judge` | It went with its program. **Looser:** it broke 17 rules one by one in a made-up record. The recorder's doctor spoils only what a drill has recorded, and takes any breach of that promise |

### Two planted bugs

| Plant | Result at `a59565db` |
|---|---|
| `filter-drops-silence` | Caught by seed 1 |
| `a-late-leader-is-followed` | **Not caught by its rule in 200 seeds,** so the full run of planted bugs fails on it. Seed 83 breaks the rule about a poor site's alarms instead, and six cases of `TestAPoorSiteIsNoWorseThanADeadOne` fail with it. The plant was left as it is, since the campaign has not been shown to notice a poor site that holds up the others' answers |

## From `b88a1ca2` to `13ba4a67`

A model that wrote none of these changes read them, and the product's changes in that span. It found no loss, wrong answer or missed flood.

| Change | Verdict |
|---|---|
| The campaign waits for a segment's end before it demands the seal (seed 66300395) | Looser, and stands. The manual says four to five hours, and the rule allows two minutes more. Nothing changes for a segment of two minutes or less. With sealing put off by 20 minutes, seeds 1 to 4 break it, as does that seed with `--outage 5h`. **At the default `seal_after` it now binds only in a run of over five hours,** which is seldom drawn |
| `long-answers` interrupts its past at 50 MB, not after 1.5 s | As strict, and surer to fall within the writing. A past that ends first still fails the drill |
| A process's own catching up is no pattern (`aa243a74`) | Sound. The alarm opens as before, and closes only once the subregion has caught up. A node's own stall passes for the process's if it is under way at the start, which only shortens that wait |
| Queued writes go to Pebble in groups | Sound. A write counts as taken only after its group's commit, a sync waits for that, and a chore still precedes every later write. The last write, which the check of a control store's copy lets be cut short, is now a whole group |
| `queuesBeyond`, fetches that keep their turns (`87991af6`), and slower drafts and offers (`239b9cee`) | They change only the pace. A holder that has lacked something for eight heartbeats may wait four for an offer. What counts as a copy is unchanged |
| Parts beside a border are read together, a hasty answer is asked again, late runs are joined, and tables replace maps | Sound. A bordering part is still read alone, and a joined run can only widen what a stream looks at again |
| The oracle in `alarm/index_test.go`, and the other changed tests in Go | No assertion went. The oracle demands an alarm in more lists, and takes that from the events, not from the index |

It also read three changes that came after its drills, and found them sound: a revoked sensor's gaps are `undetermined`, a node that refills gets longer to reply, and a simulated node has one call to each peer. None weakens a test.

## Totals, revocations, the operator log and exports

| Test | Verdict |
|---|---|
| `TestTotalsCountEachSlotOnceWhileAShardIsCutOff` | As strict. The parts must now add up exactly, and a second query shows that the two shards still overlap |
| `TestKnownIssueARevokedSensorsRow…` | Its old fault is now an ordinary case. It never asked for the row once the replica was back, and now does |
| The three tests of doubts about the operator log | They follow the new rule, but had lost two cases: two silent shards without replicas, and a new disk where there are replicas. Both are back |
| `TestATrickleOfLateReadingsHoldsNoExportUp` | Stricter, as it holds at every step, but for one bound that had become inclusive. That is put back |

## `TestEveryViewAgreesWithThePlainQuery` missed a short outage

It failed in 2 of 12 runs of seed 1. With 30 of 40 sensors drowned, a lull made the subregion `unavailable` for under a second, as the README's known issues say. That fell between the two queries by which the test knows that the past has stood still, so an export and its reference differed. The test now also tries again if any node's state has changed meanwhile, and compares as before. It then passed 66 of 66 runs.

## Two of the checker's rules demanded what is not true

Each now allows one more case, and has a test of both sides of it. A second reader's verdicts are [below](#since-ddf8b840).

| Change | Why |
|---|---|
| `onlyOutOfReach`: a record is not missed while every holder that must have it is out, after a control disk is lost | [It took two holders that are up for two that have the record](bugs/campaign-misses-a-lists-mark.md) |
| `crowdedOut`: a cut from control counts as a cut from everything does | [It took that node for dead](bugs/x-silence-behind-a-cut-off-node.md#on-a-thin-levee) |

## Since `ddf8b840`

A model that wrote none of these changes read every test, checker and promise that lost a line. It played no drill.

| Change | Verdict |
|---|---|
| `recordsIn` knows a `control-down` as the `node-down` that it was | **Wrong before, and then too loose.** In campaign seed 2 at `26a4fdd9`, both replicas kept the alarm's id, its `affected` and both acknowledgements through the change of kind, and it closed as a `node-down`. But the checker also took the new kind for an alarm that had closed, or whose node was still down. It no longer does: `TestANodeDownMayBecomeAControlDownOnlyWhileJustAProcessIsOut`. Seeds 1 to 24 pass |
| `onlyOutOfReach`, `record.readable` | Wrong before. The excuse takes faults of all three holders and a lost control disk, which is beyond the promises, and ends once a copy is back. Any control process's disk will do, though a twin that kept its own could have sent the record again. A record that a running process forgets is never excused |
| `crowdedOut` | Wrong before. It covers only an alarm that says that the sensors' node is out, after two slots of the cut. One without those words still breaks the rule. The needless alarm keeps its known issue, whose test now demands that no rule is broken |
| The API's `paced` worlds | As strict. No limit or assertion changed. Virtual time keeps closer to real time, in which the server's patience runs |
| The recorder's `latest.py` | As strict. A place may rank by `silent_mean` if it has `silent_boil`, as the manual now says, and a new rule wants silent sensors there, and a mean over both the limit and the others'. No rule holds that mean against the truth, and none did |
| P150, `charged_more_widely` | Stricter. The promise reaches further, and the excuse for a lost control disk is gone |
| `promises.md`, a replica that wakes | Its silent slots may be `unavailable` for longer, in place of false gaps. That is [a fix's cost](bugs/woken-replica-has-false-gaps.md) |
| `TestAnAlarmSaysWhenSilenceHoldsItOpen` | As strict. The same date is demanded, in its new place |
| `shard_parts_test.go`, for the known issue in `many_gaps_test.go` | Stricter. At the same scale it sends a million gaps for 600,000, through a real request, and one more must be refused |
| The known issue of a lone replica that lists no flood | Replaced by `TestAFloodIsListedAndAcknowledgedWhileItsShardCatchesUp`, which asks the API |
| The known issue of a boil that drowns amid a seep | Stricter. It is an ordinary test where the sensors drown. Its old workload, in which they walk out, stays as a known issue |
| `TestARowIsSyncedBeforeItIsShown` | Stricter. The row must now be kept while the twin is up too |
| `handover`, `peers`, `unread`, `peer_shard`, `story`, `file_sync`, `beyond`, `rekeys` | As strict. They follow a changed type, or share a helper with a new test |
| `console_test.go` retires sensor 48 | Wrong before. The first in the list could be alive, and void its retirement |
| `TestOneOddRowHidesNoMisreading`, "a failed repeat" | **Looser.** Its column was renamed from `message` to `status`, when the fix was narrowed to save a crest beside a remark. The old file's stale value is read again, and had no test. It became a known issue, and is now fixed: the case "a repeat beside a message" |

The recorder's rules need no change for these, by reading. The words of P69, P137 and P270 now follow the manual.

| What the product now does | The recorder |
|---|---|
| An open alarm's kind changes | It knows alarms by id, and takes either kind for a control process that failed with a node. It would not notice a kind that stayed |
| A process lists alarms while it catches up | Such a list has `unreachable`, and claims nothing. A drill in which such a process takes an acknowledgement may break P270, whose rule has no excuse for it. Such a list can also date a restore earlier, which is stricter |
| A twin marks an action as `pending` | P57 already allows that for 15 s |
| `earlier_acknowledgements` | It reads acknowledgements only from `/v1/alarms`, which has all |

## Tests on real processes on a busy machine

These are in `cmd/levee`. [The causes](bugs/x-process-tests-on-a-busy-machine.md) have their own page, and the verdicts are [below](#since-9d463801).

| Change | What it still demands |
|---|---|
| `listed`, for `levee actions`, `alarms` and `revisions` | The same status and text, of the first list that does not say that it lacks subregions. `dead_node_test.go`, which is about that mark, is unchanged |
| `ask` | The same of the first answer. It asks again after the refusal for want of CPU, and after no other error |
| `TestANetworkGrowsUnderLoad…` | The entry in the first list after the interruption, and a whole list once the growth is done |
| `plotFollowsASensor` | The map names the sensor, unless the server no longer lists it in that subregion. **Such a run does not check the name** |
| `sevenTabsAreLive` | Each tab is live from its own process. None can now escape the browser's six connections by moving |
| `TestConsoleLeavesAProcessThatLacksAShard…` | The page stays and warns. One that moved to another shard would do so at every try, and never warn |
| `awaitReadingsOf`: six minutes for two | Every reading. **The limit is longer.** No promise names a time, and the old one was within what a sound network takes |
| `TestTheDrill…` | Every promise in every drill, and one drill that met a row, a lie and a dead node. **That may now be the second or third,** if the simulator lagged in those before |

## Earlier changes that had no second reader

| Change | Verdict |
|---|---|
| `lost_revision_test.go` lost its known issue | Rightly. A wiped replica can still lack rules that only its dead twin has, but those got 503, and P62 binds only confirmed ones. The case had been left with no test. `TestAWipedReplicaMarksItsRulesUntilItHasThoseThatOnlyItsTwinHad` now demands the mark, and the rules once the twin is back |
| `sim/link_test.go`: the busy minute may be any | As strict. The same minute must be available. The link must still be busy for 45 s of a minute with no `unavailable` answer in it or after it, and that only shows that the test had its load |
| `calm_test.go`: two cases return more weakly | The rule changed on purpose, to ask more: a seep that becomes a boil asks again. One old workload had stayed, with that expectation. The other had gone, and is back |
| `planted_test.go` | Stricter. Two edits follow the code. The plant that no seed caught is now two, and the campaign has a new rule for one. The full run of plants was not repeated |
| `cmd/levee/kept_test.go` | Stricter. An old store's answers must now be handed over before it goes. `salvage` of them is still tested |
| `meanwhile_test.go`, `keeper_test.go`, `control/agreement_test.go` | Stricter. Known issues became ordinary tests, with more cases. A wide outage no longer excuses the `clock` alarm |
| `keyless_test.go` | As strict. Its growth now takes a turn, as the command's does, and growth without one has a new test |
| `client/storm_test.go` | Wrong before: `net/http` may close its one connection. The server still has one at a time, and the limit is the same |
| `control/rig_test.go` skips the wait for a sync | Stands, as that rig ends no sync unasked. With the wait taken out of the product, `TestARowIsSyncedBeforeItIsShown` fails in two cases |
| The retry in `TestEveryViewAgreesWithThePlainQuery` | Wrong before. It tries again only if a node's state has changed, never because of a conflict. A view that is wrong only during such a change goes unjudged there |
| The recorder's README and drills | Stricter. Three expected breaches are gone, and a starved machine is no excuse |
| P69 | Weaker in words, for a replica that runs 0.5.0. The rule still demands one body for one id |
| The campaign waits for a segment's end before expiry | Wrong before. The manual deletes a segment once all of it has expired. The rule allows two periods more |
| The campaign gives a wiped node time to refill | Looser, and stands. It gets what a replaced node gets, less the rest of the storm, and only after a long outage |
| `blame`, and an alarm that is raised again | Wrong before, for an alarm that kept its kind. The node must really have failed, and the reason must blame no storage. Its test has both sides |

## The last files and promises since 0.5.0

A model that wrote none of the code read each change to these since `f1603248`.

| Change | Verdict |
|---|---|
| `httpapi/admission_test.go` | The rule changed on purpose, and the test is as strict for the new one. A slow shard is overloaded only if it or the asker says so, and all three cases are held. One that nobody calls overloaded is now `unavailable`: see load, below |
| `revoked_apart_test.go`: the row | Stricter. The known issue's fault is now an ordinary case, with its old layout. The wider fault also demands the row once the replica is back. The dead replica returns after the old checks |
| `revoked_apart_test.go`: the excuse | **Looser, and it hid a fix's cost.** The node's return had excused a revoked sensor, and the test had come to demand that it does not. The old demand fails in virtual time, and is now `TestKnownIssueARevokedSensorsSlotsStayGapsWhileAReplicaIsDead`. The gaps that the other cases allow until the replica is back are the same issue |
| `clock/limits_test.go` | As strict. A helper moved, and tests were added |
| `httpapi/harness_test.go` | As strict. It gained faults and hooks that are off by default. With `paced` off, a step is as long as before |
| `lagging_shard_test.go` | **Tightened.** The known issue became an ordinary test, but asked about two shards where it had asked about the lagging one alone. That query passes too, and is back |
| `run/cluster/webhook_test.go` | The rule changed on purpose: `none` at a new disk's first start [mutes nothing](bugs/webhook-reverts.md), which errs towards posting. A new `none` must still mute, in two steps for one. The rest was added |
| `sealing_after_outage_test.go` | Stricter. Both old limits stand, from the same moment, and a third is new |

It also compared the manual and the list of promises with those of 0.5.0. These had been narrowed, and the product does not keep the old words. Each now has a known issue with a test, and the list has no new *But*. No fix was tried in that reading.

| Promise | Where it fails |
|---|---|
| P23, load changes no label | [Beside a hung node in a starved shard](bugs/time-out-called-overload.md). A machine with too little CPU has no test |
| P25 and P81, a proven cheat is `suspect` | [After a break of all replicas](bugs/hiding-node-stays-unavailable.md) |
| P46, however late the readings come | [Later than the retention](bugs/flood-later-than-the-retention.md). The test has the restart |
| P50 and P138, the time to a silence alarm | [Behind a crash loop](bugs/x-crash-loop-debt.md) |
| P54, an acknowledgement covers what was shown | [Without `asks`](bugs/shown-was-one-date.md) |
| P63, later slots are excused | [While a replica is dead](bugs/x-revocation-takes-a-row-back.md) |
| P69, one id has one body | [After going back](bugs/going-back-announces-old-alarms.md). The test words the event as 0.5.0 does, and runs no such program |
| P150, a late digest widens no silence | [Beyond 290 digests](bugs/x-late-digest-widens-a-silence.md), which had its row and test |
| P263, `latest` has its query's label | [In a refill](bugs/never-heard-in-a-refill.md) |
| P270, each action has a signed answer | [Where none comes in time](bugs/kept-answer-was-not-what-was-known.md). That had gone from the README's limits too |

The runbook had seemed to say that a move skips a copy that does not fit. The copy is refused, and it says so now.

Other new exceptions stand as changed rules, with nothing lost or wrong: when `--webhook` counts, revocations and rules that are not confirmed while storage is out, no rate without recent readings, a standing flood that [asks twice](bugs/flood-and-its-backlog-ask-twice.md), and a proof's signed word for a place long before.

## Tests of the API that failed on starved cores

[The causes](bugs/x-tests-on-a-stalled-machine.md) have their own page. No limit has changed.

| Change | Why it is as strict |
|---|---|
| `doubt_test.go` and `commit_test.go` have one more `paced` world each, and `follow` and `resume` pace theirs | No assertion changed |
| `resume` in `stream_resume_test.go` drops a late reading that an earlier event brought | **Looser** about repeats, where it was wrong: the manual promises each reading at least once. One that is lacking or surplus still fails |
| `TestReadersWhoWaitForARoundLeaveItASeat` asks again if it is refused as busy | If a reader keeps its seat, every try is refused |
| `list_test.go` waits until no note is `pending` | The pages must still equal the whole log in every field. The mark must now also go |
| `harness_test.go`: every running world keeps a quarter of real time's pace at least, in steps of up to 50 ms | No assertion changed. Nothing differs while the nodes get a turn every 8 ms |
| `client/stream_test.go`: a health check does not take the answer | The stream must give the same three updates |
| `stall_test.go`: the world stands still until the request has come | It still fails if the product forgets that the request met the stall |
| `kept_handover_test.go` waits for a refusal with no other reason | It had demanded that of the first refusal, which a moment's stranding can rightly cause. It still fails without `RecordsOutOfReach` |
| `publish_test.go` and `whole_lists_test.go` silence the sensors that they retire | No assertion changed |
| `TestAReadingTooLateForTheWindowIsSentFromAnyShard` passes over late readings that are no older than the stream's first window | The manual has the stream send what its window has passed. Of older readings, the next must still be just the one that came late |

## Since 9d463801

A model that wrote none of these changes read each one to an existing test, harness or checker. It found none that hides a fault of the product, or asserts less than the manual promises, and changed no test. The verdicts come from reading: it planted no fault, and starved no machine.

### Looser, and they stand

| File | Verdict |
|---|---|
| `cmd/levee/flash_test.go` | The old limit was wrong. A sensor's backlog waits up to four paces of 20 s after a lost pack, so a few lost packs can outlast two minutes. The manual names no time, and every reading is still demanded. These tests would no longer notice a backlog that had become twice as slow |
| `cmd/levee/drill_test.go` | A broken promise, a crash or a failed fault fails the test in any drill, and is never played away. Only a drill that met too little, and whose simulator lagged, is played again. Three such drills fail |
| `cmd/levee/console_plot_test.go` | Wrong before. The map draws those that the server lists in the subregion now, and sensors walk. One that is listed there and not named still fails |
| `cmd/levee/console_live_test.go` | Each tab may now take a while to say "Live", where it had to say so at one instant. It must still be renewed, and can no longer get there through another process, which is stricter |
| `cmd/levee/console_unfit_test.go`, `browser_test.go` | A page that moves once is put back. One that always left would never warn, and fails. One that left only now and then would pass |
| `cmd/levee/grow_test.go` | The first list may exit with 1, since the added shard is starting. It must have the entry, and a whole list is demanded later |
| `httpapi/stream_resume_test.go`: `resume` | Wrong before: the manual says "at least once". A repeat within one event is not dropped. The checks for a lacking reading, a surplus one and a start from the beginning are unchanged |
| `httpapi/stream_resume_test.go`: the seat | Only a refusal as busy is tried again, and a reader that kept the only seat would get it every time |
| `httpapi/stream_test.go` | Wrong before. A window of 3 s can pass a reading on its way, which must then come as late. The test passes over all that were taken from 3 s before its world began to run, so it would not notice one of those that was called late too soon. The reading that it is about is far older, and must come alone and exact |
| `httpapi/kept_handover_test.go` | It waits for the state that it had demanded at the first refusal. A process that vouched whenever it was not stranded fails |

### As strict, or stricter

| File | Verdict |
|---|---|
| `httpapi/publish_test.go`, `whole_lists_test.go` | Wrong before. They repeated the retirement of a living sensor, which P112 refuses once that is heard. `TestARetirementThatIsSentAgainExcusesNoLaterSilence` holds that case. `api.md` had left it out, and has it now. The 409 after an enrolment can now have no other cause |
| `httpapi/harness_test.go`, `commit_test.go`, `doubt_test.go` | No assertion or limit changed. The nodes' time still keeps behind real time, but for a test's own hurry. The stranding that uneven steps showed marks lists and sends clients elsewhere, and makes no answer wrong |
| `httpapi/list_test.go` | Stricter: the mark `pending` must go |
| `httpapi/stall_test.go`, `client/stream_test.go` | Wrong before. Something other than the request under test could use up the stall, or the answer |
| `httpapi/lagging_shard_test.go` | Stricter, by one query |
| `cmd/levee/harness_test.go`, and the callers of `listed` in `backup`, `console_record`, `hosts`, `kept`, `plan`, `practice_linux`, `rekey`, `released`, `revisions` and `salvage` | Each asks again only after one reply that the manual allows, and fails if that lasts. The status and text are demanded as before |
| `cmd/levee/cluster_test.go` | Only the first port changed |
| `judge/check/story_alarms.go` | The same floods on a levee that has not grown. On one that has, `On` gives all that `In` gave of the pattern itself, and the place where the sensors go on playing a pattern that began beyond the old end. The judge and the sensors shared that function before too |
| `control/back_from_cut_known_test.go`, now in `waking_test.go` | Stricter, with the same faults. It demands `unavailable` in each of the ten seconds, and then the mark |
| `logfile/misread_known_test.go`, `misread_test.go` | The fixed known issue's file is an ordinary case, with the same values. No old case changed |
| `sim/revoked_apart_test.go` | The half that demanded a gap is now a known issue, with the same faults and times. Both halves still forbid an excuse during the outage |
| `sim/expired_danger_test.go` | A known issue was renamed, since a new network now refuses that rule. Its body is unchanged |
| `control/latest_unread_test.go`, `bench_test.go`, `parttest`, `sim/hidden_after_break_test.go` | Helpers moved, or gained something that is off by default |
| `tools/recorder/promises.md` | No rule changed. P69, P150, P263 and P270 have lost exceptions, and say where they are broken |

The other test files only gained tests. Each known issue in the README has its test or says that it has none, and each such test has its row.
