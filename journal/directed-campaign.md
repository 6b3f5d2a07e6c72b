# Directing the campaign

## The problem

Random faults had met the loss of a rewritten log once in 4,000 seeds, and never drew a wrong control clock or a damaged file. That loss needs an
attack, a cut, a wipe and four more wipes, in order. Half the seeds now start from a sequence that fixes an order and draws the rest.

Before the fixes for copies and for silent walkers were in, 600 such seeds failed 26 times: 10 lost copies, 5 silent sensors that were neither row nor
gap, 8 answers timed by a wrong clock, and 3 spares that were enrolled and never switched on. The first 100 seeds had failed none, which says
how little 100 seeds show.

## A drill that could not fail

The first drill for two histories passed 8 of 8 seeds on the logic that loses readings. The loss needs the wiped primary, and then a wiped backup,
each to meet the second history first, and each is a race.

| Tried, on the old logic | Seeds that broke a promise |
|---|---|
| Two cheats, disks replaced 75 s apart | 0 of 8 |
| The same, with the cheat cut from its backups as it starts | 0 of 6 |
| 90 s apart, without that cut | 2 of 4 |
| Four cheats, 90 s apart, to win the race by numbers | 1 of 8 |
| Two cheats, 90 s apart, each empty node cut from its backups as it starts | 8 of 8 |

At 75 s apart none of 16 more runs failed either. Why the spacing matters was not found. The campaign took over the 90 s and the short cuts.

## What it found after the fixes

| Seed | Seen as | Cause | Fix |
|---|---|---|---|
| 320, 368 | An `unavailable` answer with a watermark years ahead | A replica that reached no storage node served with a clock that had just jumped | See [wrong clocks](wrong-clocks.md) |
| 130 | A window 7 s early | With two subregions, a storage node that shared the error tied the vote | The same |
| 1309, 2305 | A reading was not in its primary's log four minutes on | It was queued for adoption behind a wiped cheat's junk, which is adopted at a rationed pace | The newest go first. `TestANewStrayDoesNotWaitBehindABacklog` |
| 1041 | A node was down four minutes after it had stopped flooding | The simulated backhaul queued without limit, where a real link drops at 16 MB | The same limit. The flood's cost to the backups was a fault of its own |
| 22087 | `up` with two copies, for one look | At a heartbeat a copy was judged against batches newer than its last reply | It is judged as of that reply. No test but the seed |
| 1409 | An acknowledgement was shown, and then gone | The power failed 2 ms after it was given, before the sync. It had not been confirmed, so an exception in the checker was tempting | An action takes effect once it is on the replica's disk. `TestAnActionIsShownOnlyOnceItIsOnDisk` |
| 36 | `complete` 15 s after a misbehaviour alarm | A sensor's two versions came to light two minutes late, and put only that instant in doubt | The doubt runs until the lie was found. No test but the seed |
| 100367 | An answer about a window four days old | One of two storage nodes was cut off, and the other had been set wrong with the control process | A timely report must agree too. `TestAFewNodesDoNotVouchForAJumpAlone` |
| 100937 | Enrolled sensors were still excused | A replica with an empty disk and no storage node dated the order by a time that it knew to be late, so it sorted before the retirement. A retirement would have excused the past | No order without a clock in step. `TestAReplicaThatCannotTellTheTimeTakesNoOrder` |
| 201446 | A window 3.6 s early | A replica started with a wrong clock, and one of two storage nodes was wrong by about as much. A tie counted as in step | The sensors heard so far break it. A plain majority of them still failed the seed: to a slow clock, older reports look timely. `TestSensorsBreakATieAtTheStart` |
| 200534 | `complete` 7 s after the radio died | The node was paused, and its clock was stepped back meanwhile, so it saw no time pass | A step back counts as a pause. `TestAStepBackMayHideAPause`. One that just cancels the pause would take a monotonic clock to see |
| 300725 | `complete` without a reading of a sensor that had just been enrolled | The fix for 1409: the order waited for a disk that took 10 s to sync | An enrolment counts at once, and only its showing waits. `TestAnEnrolmentDoesNotWaitForTheDisk` |
| 302897 | `complete` 3.2 s after a cut from the backups | A backup that had long been silent had once replied late, and that round trip still stretched the limit | Only backups that still reply count. No test but the seed |
| 501232, 501796 | An altered segment raised no alarm | The check was wrong: the segment had never been filed, so nobody read it | See below |
| 501265, 501914, 502472 and others | No recovery on 256 kbit/s | A standing queue passed for the link's delay; orders were pushed again whole | See [a full backhaul](full-backhaul.md) |
| 503522, 503759, 505412 | A tenth of the readings late, minutes after the last fault | Resends kept the air jammed | See [jammed air](jammed-air.md) |
| 504015, 523364 | An `unavailable` part had a gap of 7 s ago | A replica that was cut off had been handed its twin's watermark | It makes no slot a gap that is newer than `lag`, and a witnessed one stays `pending`. The first fix covered only silent ones. `TestAReplicaThatIsCutOffMakesNoRecentSlotAGapForAnothersWatermark` |
| 523589 | A restarted replica was `unavailable` for over five minutes, on a satellite | Its first audit took a minute, and each refusal made it begin again | It goes on where it broke off. `TestAnAuditThatBreaksOffGoesOnFromThere` |
| 512458 | An altered segment raised no alarm | A second control process, which had found the copy missing ten seconds before, sent it again and so mended it unseen | The holder says when it writes over an altered copy. `TestACopyThatIsMendedInPassingIsStillReported` |
| 505022 | Two copies for good, and no sealing, on a LAN | A wiped backup heard only from wiped peers, and took a thief's batch before it learnt of the rekey. The control center refused that batch, and so never caught up with the backup | A tip that has been shown and refused is settled. Rebuilding the backup's store was the other choice, but it throws a copy away just when others are empty. `TestAPeerWithRefusedBatchesIsACopyOfJustWhatElseItHas` |

A control process that is wiped while it seals leaves a segment that no entry names. The campaign altered such a one and demanded an alarm. It now goes on to the
first segment that was filed, and demands the alarm for that.

In seed 511596 a backup synced a batch and gave its shares. While those crossed the backhaul it came on a table that had been harmed ten seconds before, and threw its store away.
The rule about receipts excused a disk that is lost after the reading, but dated the loss by the harm. It now also knows when the store was thrown away.

In seed 522785 one replica took an enrolment while every storage node was without power. It was never confirmed, and four seconds after the power came back the other replica
still excused the sensor. Replicas share nothing but storage, so none could do better. Only in that case does an enrolment now get the 15 s that any record has to spread.

In seed 522840 an alarm covered several subregions, and its acknowledgement was given again for those whose three holders were all down. The checker looked only at the holders
of the alarm's last subregion, and so expected it to spread. It now looks at them all.

Two checks were wrong before that. The rule that alarms are kept missed a control process's outage once it had joined a storage node's in one incident, in about
one seed in 200. The drill of damaged stores showed the same for disk alarms. It now follows the ids that an alarm includes.

In seed 4318 an acknowledgement was confirmed while its primary was dead. The only backup and the only control process were then
wiped, with the primary still dead. That is outside the promises, but the rule's exception knew only a primary that had lost its disk. It now
also covers a primary that was out when the action was given, if every backup was out too or lost its disk before the primary recovered.

Seed numbers are those of the draws at the time.

## Runs with backhauls, sealing, rekeys and moves

Each run took seeds that had never been used. Runs without a last seed were stopped to try a newer commit.

| Commit | Seeds | Failed |
|---|---|---|
| `877394e` | 500001 to 500300, 501001 to 502500 | 10 |
| Part of `5b4160b` | 503001 to 504500 | 4 |
| `5b4160b` | About 960 from 505001 | 4 |
| `ffdaac8` | About 2,500 from 510001 | 8 |
| `47f282c` | 520001 to 524000 | 7 |
| `88e76c7` | About 380 from 600001 | 2, both from a slip in the new exception for enrolments |
| `c59f3bd` | 700001 to 704000 | 3 |

Every run found a kind of fault that those before had not, so 4,000 more seeds would probably find another. These kinds are known, and were not mended:

| Seeds | What happens |
|---|---|
| 703739, 703883, 501914, 501963, 512051 | Six or eight control processes follow a node on 256 kbit/s, and recovery takes over four minutes. See [a full backhaul](full-backhaul.md) |
| 500206, 505640, 510797, 511993 | Some 3 MB must be refilled over 256 kbit/s |
| 522759, 523257 | A copy is still missing after four minutes on slow links. They were not traced |
| 700988, 521864 | A loaded node counts as down for a moment, just as the last queries are asked. In the first, 27 KB of segments had just been put on an idle satellite link |
| 505134 | All three holders and the only control process lost their disks, and with them some segments. That is beyond the promises. The window stays `unavailable` and sealing stops. Calling the segments' slots silent would pass the seed, but a lost segment can hold the proof that a spare owes readings, and so could end in a wrong `complete` |

The four minutes were not lengthened for slow links, though that would pass most of these.

## With one leader for each node

The campaign gained short narrow links, up to 8 replicas, and runs of faults at whichever replica leads. Two samples were aimed at those: the 130 of seeds 900001 to 900500
that draw any of them, and the 260 that destroy or unplug a control process, each forced onto a narrow link and without sealing. Five failed.

| Seed | Seen as | Cause | Fix |
|---|---|---|---|
| 900417 | A replica showed no acknowledgement that it had shown before | After its power cut the nodes kept to their dead sessions for up to 10.5 s. It gave up on them after 5 s, and served from its old disk | The 5 s count from the first reply. `TestAnEmptyProcessIsNotReadyBeforeItsNodesHaveMissedIt` |
| 900308, forced | No recovery with 16 processes on 5 ms at 256 kbit/s | Once a node was late, all 16 led it: each pushed, fetched and was sent every unconfirmed batch, which kept it late | See below |
| 900006, forced | An enrolled sensor was still excused | The check was wrong. The enrolment was never confirmed: the cable was cut before it could cross, and the only replica then lost its disk | An exception for just that. `TestAnEnrolmentMayBeLostOnlyWithItsOnlyDisk` |
| 900117, 900228 | Copies and a danger alarm came late after a long outage | Not traced. Both passed on a later commit | |

| For a node that nobody leads | Seed 900308, after the repair |
|---|---|
| Every process takes it on | Three of five subregions unavailable or short of copies after 4 minutes. One node was asked for up to 5 MB in 15 s |
| Two contend; the others probe as before, but neither push, fetch nor count as leaders | One subregion still unavailable after 3 minutes. Replies to probes pass the window, and alone came to as much as 720 KB in 15 s |
| The same, and the others probe every 3 s (kept) | All up, with three copies, in 15 s |

Two contend, so that a shard of two replicas behaves as before. The price is up to 3 s more for a takeover, if both can be heard by their peers but cannot reach the node.

### Long paths through fast sensors

Four seeds lacked 7 to 17% of their recent readings at the end. All had 500 m subregions and sensors at 2 to 5 m/s. This is the share missing at the time of the check, with one thing changed at a time.

| Seed | As drawn | No faults | No faults or floods | No transmit budget | Only first sendings are relayed beyond 72% of the budget, up to 95% |
|---|---|---|---|---|---|
| 3740 | 16% | 8 to 9% | 7 to 9% | 0 to 1% | |
| 3574 | 8% | 0% | 1% | 2% | 3% |
| 3879 | 10% | 0% | 0% | 0% | 0% |
| 4119 | 17% | 12% | 1% | 6% | 7% |

In 3740 the draw was wrong. The sequence for two histories made a fifth of the readings alarming for good, on the one layout that is known not to carry that, and it no longer does.
In the others the radio can carry the load, so the rule stands. Urgent resends, failover and couriers may use 95% of five minutes' budget, and in a flood or an outage they do so in two. Relays then refuse
ordinary first sendings, which stop at 80%, until the window has passed. Refusing only the futile urgent resends left 3574 as it was and 3879 at 38% a minute before the check.

## Copies that came back late

Six fresh seeds broke recovery rules at `f451cab`. Printing every holder's claim, and every message on the links, showed five causes. No copy was left unrepaired for good.

| Seed | Seen as | Cause | Fix |
|---|---|---|---|
| 1205013 | Two copies, four minutes after the last fault | A node sends its unconfirmed batches to each new leader, and each repeat went on to the backups. Leaders changed every second or two on the full link. In 55 s one backup was sent 1,545 batches, of which 280 were distinct: 25 kB/s of a link's 32. Shares came over 20 s late, so sensors sent again, and that kept the link full | A stream drops a batch or a reply that is still waiting in it. The rule had covered only the last reply to a fetch |
| 1211112 | Two copies, for two seconds | A leader fetched two records from a near holder, and only records that came by push went on to its other holders. They waited for the offer, which goes at the moment that a holder stops counting | A short run of fetched records is pushed too |
| 1208094 | No alarm about an altered segment | Both replicas delivered the segment. The slower one's piece arrived just after the copy was altered, and replaced it | A holder looks at its copy before it takes a piece. Its word that a copy was altered always raises the alarm |
| 1209093, 1210023 | An early reading's original is still there | The rule was wrong. The slots held 111 and 587 forgeries of a captured neighbour's, adopted at their rationed pace, and any row in the slot counted as the reading | The rules go by the value too. That also stops a forgery from passing for a copy |
| 1205129 | Catching up, five minutes after a `swamp` attack | One slow process held junk that the others had refused. They fetched it from the primary's ration, which left nothing for true batches | In part: batches from peers leave a minute of the ration alone |

Two guesses were wrong. The missing alarm was put down to a leader's clock being in doubt. That gap was real, and is closed, but it was not this seed's.
The early readings were thought to have been sent or adopted again.

For the repeats, the leader could have remembered which pushes each backup has yet to answer. But a backup does not answer them all, and a repeat is needed once
an answer has been lost with a leader. Only the stream knows that the first has not left. A node still sends each new leader its own copy, since those are separate sessions.

1205129 failed until there was [one ration](one-ration.md). Each process keeps its own ration, and one that has spent less takes junk that the others must then read at 10 KiB/s. The scenario's second replica
caught up at about 8 min 55 s, too late for its alarm to close. Not rationing what comes through a leader would end that, but would let a cheat spend a ration at every process. It was not tried.

## Planted bugs that were not caught

"Retiring excuses the last five minutes" passed 200 seeds, because an excuse is void if the sensor was heard during it: the plant undid itself. It now
excuses the silence since the sensor was last heard, as the old code did.

"A store with a hole is served" was expected to end in an honest node proven a cheat, as it had on real processes. No seed of 200 showed that. One
showed a holder that lacked readings for good, and the test now expects that. One in 200 is thin: the campaign seldom makes a hole that
Pebble does not notice by itself, so `pebbledisk`'s own tests are the stronger guard.

At `88e76c7` none of the 200 showed it any more, and nor did 1,500 others. The guess was that some change had hidden it. Printing each hole that the planted build
let through showed three causes, none of them a change:

| Cause | Count |
|---|---|
| Only a torn manifest makes a hole that Pebble opens, and few seeds drew one | 17 seeds of 2,000 tore or cut a manifest, and 7 of those made a hole. None was among the first 200 |
| A control process finds the missing batch when it audits, and rebuilds its store: a second guard, which the plant leaves in | 3 of the 5 holes in a control store |
| On a storage node the rule looked only at the end of the run, and only for acknowledged readings. By then a segment can have replaced the batches | With the tear forced into 11 seeds, 1 broke it |

So the one catch had been luck. Giving the plant a seed that shows it would have passed the test and left the campaign as blind. Now the sequence for damaged
stores also tears a storage node's manifest whenever its other harm goes to a control process, and a rule of its own looks for a missing batch as the node starts.
The plant breaks it in 6 of the first 200 seeds, and those pass without the plant.

## Two promises that broke once, and then passed

Each showed in one seed, and was gone a commit later because the dice had moved. Both were traced at the commit that showed them.

| Seed | What it showed | Cause |
|---|---|---|
| 810390 at `87e68e8` | A slot was excused though its sensor had been enrolled | The checker was wrong. The process that took the enrolment lost power 139 ms later, and its operator had no confirmation |
| 90 at `df2b137` | An acknowledged reading became a gap | The product was wrong: [a revocation](relayed-link.md#a-revocation-that-dropped-readings) took an unread backup for a read one |

A third, 1314119 at `0aa6bd7`, is open. It also excuses a slot after an enrolment, which was given while the primary and a backup were cut off. [The independent check](independent-check.md) looked at it.
