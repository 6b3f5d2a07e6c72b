# Tests that 0.7.0 deleted, read to the end

158 tests of 0.6.0 have no namesake in 0.7.0. [The second reading](replaced-tests-0.7.0.md) had judged most by their names alone.
A model that wrote none of the changes then read the bodies of those about alarms, the webhook and calls between shards. Where nothing held a behaviour any more, it told the old story to today's code.
It found no lost page, no wrong answer, and no flood without an alarm.

## Danger

| Old tests | Verdict |
|---|---|
| `places_test`: every place that meets a rule is shown, amid stray readings, seeps and drownings. `calm_test`: a return asks after a calm with strays | **Lost:** today's stories had clean water. They are back as `TestEachSiteThatMeetsARuleHasAskedSinceItWasLastCalm` and `TestASecondPlaceAsks` |
| The same, on 200 seeds | **A regression in 10:** under a rule with no `within`, a site across the edge of two cells asked 8 to 28 s late, beside a worse one. A seep that stays so never asks. The subregion's alarm is open at that level, and the default rules have one with `within`, so it is a known issue. In one more seed, a cell at a border stayed open on a quarter of the count, as it is meant to |
| A boil in widespread seepage, or after a seep that half met the rule, asks for being "far more" | Given up: the same cell and step. The known issue did not name seepage, and now does, with a test |
| `ask_test`: judging again leaves nothing; a stirring place asks once it meets the rule; a falling pressure; a border | `TestEveryPlaceThatMeetsARuleHasAskedInRandomStories`, `TestASecondPlaceAsks`, `TestALowPressureAsksAgainAsItFalls`, `TestADangerOnABorderDoesNotEndForMissingData` |
| The words of an ask, and how seldom it comes; one sensor's growth against liars' peaks | Given up with strips and marks. `TestAFloodAsksOnceForEachStepWhateverTwoSensorsClaim` has the new rule |
| A second boil among carried readings; a spike or a second flood in one outage | Given up: carried readings have one cell. `TestKnownIssueASecondFloodInOneOutageWaitsForTheReminder` |
| `danger_backlog_test` | Four of six were only moved. The others were about one sensor's growth across a border: `TestABoilOnABorderAsksWhenItGrowsOnItsSmallerSide` |
| How far a flood reaches; one alarm for a machine or across shards | Given up with merging |

Opening the larger of two neighbouring cells that together have the count would cure the seep. But closing must then allow for unknown readings in both, and a wider seep can lie in three. It was not built.

## Acknowledgements and the webhook

| Old tests | Verdict |
|---|---|
| `again_test`, `seen_test`: an action covers only what was shown, and does not grow with age; old records replay | `answer_test.go`, `calm_test.go` and `earlier_test.go` in `alarm` |
| `story_test`, `notice_test`, corrections in `word_test` | Given up: a notice is a state. `TestBothReplicasTellEachChangeUnderOneID`, `TestAnEventStaysSmallWhateverItsAlarmHolds` and `TestTheLastEventIsTrue…` hold the rest |
| A restore tells what is open, under new ids; a new receiver; a lost disk; clocks; a slow or objecting receiver | Each has a successor in `outbox_test.go` or `timestamp_test.go` |
| An alarm that a survivor shows as over, after a restore | **Lost,** and the product was right. `TestWhatASurvivorBringsAfterARestore…` |
| One alarm's events go in order (P69) | **Dropped from the promise, though it holds for each replica.** It is back, with `TestAReplicaPostsOneAlarmsEventsInOrder…`. Between replicas, `version` gives the order |
| Nothing calms a receiver while an alarm may go on in another shard | An alarm now lies in one shard. `TestADangerIsToldBeforeTheProcessHasCaughtUp…` holds back the rest |

## Between shards

| Old tests | Verdict |
|---|---|
| `peer_shard_test`, and two of overload: a hung, slow or cut-off shard, and a late read that blames no clock | `core_test.go` in `gateway`, and `TestWhichFailuresOfAShardCostOnlyItsOwnParts` |
| A crowd's calls hold up nobody on duty | **Lost,** and the product was right. `TestACrowdsOpenQuestionsLeaveTheLinkFreeForThoseOnDuty` |
| A greedy client's refusal reaches no other; shared requests; one watermark | `TestSeveralClientsAreNotToldThatTheyAskTooMuch`, `TestRequestsOfOneShape…`, `TestTwoShardsAgreeOnAWatermark` |
| `outdone_test`, `errands_test` | `reach_test.go` in `gateway`, for twins that reach each other. For the rest, see below |
| `relayed_test`, `mirror_test`, hubs and tallies | Given up with the mirrors. So an alarm that only a cut-off replica had leaves a neighbour's list when that replica dies. A dead shard's open alarms stay: `TestAServerThatStartsWhileAShardIsDead…` |

## Promises that became weaker

| Promise | Verdict |
|---|---|
| P23: overload costs the labels of under half of a wide query's shards, where it was a quarter | Kept. Those parts say `unavailable`, and the rest is answered, where all was refused. The changelog says so |
| P479: every 5 s in a wide flood | Kept. A new cell or a graver level still asks at once, and only a higher step waits. The changelog says so |
| P62 | Its words are stricter than they were. Only the recorder excuses more: tokens that a new root has ended |
| Twins that are cut apart answer 200 | Kept, as a known issue. The old way sent their views through storage nodes, with a protocol of its own. The answer says which parts it lacks |

## A test that failed under load

`TestARevisionIsConfirmedByTwoDisks…` gave status 3 just after storage disks had room again. A control process waited for no node whose last word was that it could not save,
though each new revision makes a node try again. The test waited for one node's retry, and under load the others' came later. That word now counts only for the revisions that it was about.
The test now frees three disks just before the command. So changed, the old code failed one run of two, and the new code passed five.

**Not read:** the deleted tests of excerpts, exports, the console, the checker and going back to 0.5.0, which the second reading covers.

## The last changes

The same model read each change to an existing test, checker rule and promise since `298ba622`. No test was deleted without a successor, and no seed, limit or workload of one was eased.

| Change | Verdict |
|---|---|
| Three known issues became tests: a long stall of storage, the living beside a detour, and one seed of a drowning | Stricter, with the same scenarios and seeds |
| The simulator prices a repeated carried digest at 0.5 µs, not 10 | **Looser,** but no test of these rests on it: the long stall's passes at the old price too. The price's author measured 0.2 to 0.3 µs |
| A poor site is not blamed in a shard that no poor process reaches | **Looser,** and narrow. Those parts still count in the guard, and such alarms are counted and printed |
| A standby lists no witnessed gap in a time that it has not read (P3) | Weaker in its letter. That part is `unavailable` |
| A zone's checker does not add up a stream's far parts | As strict. Their own zone does, and every entry is still checked as it comes |
| The recorder owes no alarm that was listed only between a backup and its restore | The old rule was wrong by its 2 s margin |
| The drill of a generated past counts troubles, and not alarms | As strict: one across a shard's border now has two alarms |
| The console's walks, the import's CSV, and the rigs of the router, the detector and the webhook | The same assertions |
| `TestADetourDrownsNobody/too_heavy` | Unchanged, and still quiet on only 8 of 16 seeds |
