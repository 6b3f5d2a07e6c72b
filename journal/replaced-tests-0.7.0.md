# Tests that 0.7.0 replaced, read a second time

A test that its own author replaces may have been bent to pass. A model that wrote none of these changes read each change
to an existing test, checker rule, drill, planted bug and promise since the packages were moved. Renames are left out here.
[Earlier releases](replaced-tests.md) have their own entry.

## Tightened

| Test | Was too loose because | Now |
|---|---|---|
| `TestABoilThatBeginsInAnOutageRanksAboveDampGround` | A boil that is heard in every period could be shown with only a past figure | It wants a present mean again |
| `TestABoilThatIsStillHeardIsNotCalledSilent` | The same | A present mean, but for the one period in four that follows two with a single sensor heard |
| `TestANodeWithNoBackupGivesNotesOnly…` | It looked only for the newest readings' notes before a sync. A reading that had gathered for a later batch would have escaped it | Each reading must be in a batch before that sync |
| `TestInARush…APileOfRepliesShows` | It went with its code. Nothing then tested that a reply's wait for the lock is the process's own fault | `TestTheTimeThatAReplyWaitsForTheLock…` |

## Behaviour that is given up

| Change | What is given up, and what still holds |
|---|---|
| `TestABoilThatDrownsInAnOutage…` allows no present mean. Two more outage tests, and those of the command and the API, expect `place_unknown` | [A band has no place](bugs/band-credited-to-an-old-place.md), so a seep that is just over the limit has no present figure in an outage. Ranks and bounds are the same |
| `TestEveryViewAgrees…` no longer equates the places' `over` with the sensors' | Places count unlocated sensors apart. The difference is bounded by the alarming bands, and the other counts are still exact |
| P119, P141, P292 and P365; the drill `turns`; `TestATokenThatIsRevokedWhileItsRequestArrives…` | An action, a list, a new disk and a setting [need only some shards](quorums.md). A shard that has not heard of a revocation may take that token. Each new rule has a test. P62 is stricter |
| `TestConsoleKeepsTheAnswerOnThePage…` | It demanded [the bug](bugs/kept-answer-was-asked-again.md). Its successor compares the whole answer |
| Six tests of records that only 0.5.0 read after going back | That code is gone. The test that words change no notice's id is kept |
| Tests of kept text and of large excerpts; of answers left plain under load; of `POST /v1/readings` giving 405; a relay's thresholds for packs | Those mechanisms or numbers are replaced, and the new ones are pinned as closely |
| The checker leaves a lost shard out of guards and figures until its takeover is due, and viewers out of the staff's waits | Only the new scenarios have either. No promise is excused |

## As strict, or stricter

| Change | Why |
|---|---|
| `TestSensorsBehindAFullPathAreOnlyUnheard` times the alarm from when the path is full, and allows 205 s | By that measure the earlier code took 197 s where its old limit left 9 s, so the slack is the same. The limit of 5 min 30 s stays. The old bound was missed by 23 s on one build, and met on a later one |
| `TestKnownIssueANodeIsUnavailableWhileAllEight…` wants a sensor in range for half of the limit, not for an instant | The old test was wrong. A node hails only in the second half, so it passed by chance |
| `TestKnownIssueUnderSteadyLoadARowIsShown…` tries three moments | It still demands the failure |
| `TestADangerIsToldBeforeTheProcessHasCaughtUp…` | Which replica judges first is chance. Now neither may be ready |
| `TestAlarmsThatKeepChanging…`; the three tests of `Among`; `TestRandomStoriesLeaveNothingUncovered` | The same assertions. The last judges from fresh tallies that remember nothing |
| `TestABackupConfirmsOnly…` also counts a reply before the sync | A batch that is on disk already needs no sync. The planted `backup-replies-before-sync` covers a new one |
| The checker's matching of rows, and its sums of streams | Each row still has its value, place and uniqueness checked, and each absent reading its cause. It also checks overviews, `latest` and lapses, and counts a silent stream's readings as late |
| The detector's rigs log readings by time, and not by sensor | A real log has that order, and the detector now reads lateness from it. Seeds and assertions are the same |
| `TestAnAnswerIsWholeOrAnError` counts five listed rows as two entries | The limit now goes by memory. Both sides of it are exact, with a list and without |
| `TestALabelThatIsHeldUp…`; the test of the layers | The first adds a misleading round trip, and the second has no exceptions left |
| The campaign turns some drawn attackers into ones that ask to wait, or hold reports | The earlier kinds are still drawn, and every rule holds for both |
| The planted bugs | Each quote follows its code. One is new |

## Left open

Campaign seed 10 failed once on an intermediate build, when an uplink with 3% loss stalled for 4 s at the final query. It passes now only because other changes moved its draws.

## The new code

The same model read the new code for a wrong `complete`, a lost reading, a wrong row or a missed flood, and found none:
forwarding off the lock, the wait for syncs, group commit, wait notes, the chain after an outage, excerpts, sheets, compressed blocks, sums, findings and tallies.
The random tests that compare the ledger's shared results with plain ones passed on 12 to 500 fresh seeds each.
No test held the stamps against sealing, so `TestAPeriodWhoseStampIsUnchanged…` now does. Twelve simulated floods with a cut, a pause or a kill broke no promise and raised no misbehaviour alarm.
No real processes were run, and no planted bug.

## The second half: cells, notices, gateways and standbys

Another model, which wrote none of it, read the changes since `cc330af6`. Where a test was gone without a clear reason, it ran the old story on the new code.

| Change | Verdict |
|---|---|
| Growth that a backlog shows, under a rule that stands unmet | **A bug.** Three sensors went from 100 to 300 kPa, with no ask and no new peak, since only windows that met the rule were looked at. Fixed, and the test is back |
| Five of six stories of a danger that returns (P106, P132) | Given up in their letter, but **more widely than was listed**. With no fault at all, a lasting boil holds its whole subregion's cells open, so a second flood asks nobody until the reminder. The known issue now says so, with three stories. The sixth still passed, and is back |
| Growth on the smaller side of a border (P146) | **Loosened without cover.** It asks if that side has an alarm, which now has a test. The rest is a known issue |
| A dead shard's open alarms after a neighbour's restart; the status 200 of a replica that reaches no other | **Loosened without cover.** Each is now a known issue. Both replies say what they lack, so neither is a wrong answer |
| A webhook's restart with posts unsent; a low pressure that falls further | The product was right, but only a random test or a pure function held it. Both tests are back |
| P145, and growth tests that raise three sensors for one | Given up: a step goes by the third worst sensor. Two liars have a test, and three a known issue |
| P53, merging, ids, and the drill `merges` | Given up. The new rule is checked in the simulator and by the recorder, and stored alarms keep the old tests |
| P68, P69, P113, and the tests of stories and corrections | Given up: a notice is a state. The last event is still true, and every announced alarm closes |
| P441: an ask that is no graver than the desk knows may wait 90 s for its post | Weaker, by design, and tested. An alarm's first call for action does not wait |
| Hubs, mirrors, tallies, and calls between shards | The code is gone. The test of promise 4 across shards keeps its assertions, and has a new planted bug |
| A note with no place, in the log of a far stretch | Given up: a list asks only nearby shards. The whole log has it, and the manual says so |
| A waiting reply is charged its packed bytes | As strict: that is all it holds. It is charged eight times as much before it is unpacked |
| A detour's test no longer wants quiet when a fifth of the sensors are stranded | The old test was wrong, as nobody can tell those from the drowned. Loss alone must still raise nothing, and the alarm may not say that they stopped |
| An `unavailable` part lists no silence in unread history | The labels are the same, and unread is not empty |
| The checker: `everyPlaceAsks` for `dangerAsksAgain` | Stricter about places, but it no longer sees a return. Its half about asking is off in any run with a control fault |
| The checker: breaks, far parts, a handover at a redraw; the recorder's P49 | Stricter, or narrow. The handover excuses only a needless alarm. No promise is excused for a standby or a roll call |
| The simulated server drops a stale round that spans shards | The real one does too, and the checker is the same |
| The test of an added levee waits for a complete window to prove | Right: one window of a lossy radio may have a gap. Any other failure still ends the test |
| P23: overload may cost the labels of under half of a wide query's shards, not a quarter | Weaker, and not in the redesigns. Those parts are `unavailable`, where the whole was refused. Both sides of the limit are tested |
| The takeover's minute now needs enough CPU | A miss of 112 s was written into a new promise. It is a known issue, with no test |
| The checker's guards on needless and undetermined gaps pass over a lost shard until its takeover is due | Loosened, for at most 3 minutes of one shard, as its other figures were. Labels and rows are still checked |
| The recorder with standbys and gateways; a `closed` under an alarm's other id | Narrow, and each excuse but the last is in its README. The report need not name the seconds before a standby woke |
| The checker lets a list of some subregions drop another shard's alarm about a process | Given up with the mirrors, and narrow. The whole list and its own shard's must keep it, which is tested. It does not check that the alarm had closed |
| The console's test wants "0 of 3" complete with its shard dead, and "Unknown" with every control process dead | As strict, by reading alone. The count is still asserted, and neither state can show `complete`. A gateway with nobody to ask refuses, as the drill `standby-alone` saw |

Four of these have been [mended since](calm-cells.md): the return beside a boil, the border, the restart and the checker's dropped alarm.

**Not read:** the bodies of the deleted tests of hubs, mirrors, stories, ids, `ask_test.go` and `places_test.go`, beyond their names and a few samples; most new tests; the load generator's clients; the smaller changes in `cmd/levee`, `cli` and `ops`.
No test now holds that a crowd's 1,000 reads leave a shard's link free for those on duty, only that one passes a viewer's. No real processes were run.

The recorder's rules that changed with its drills of gateways and standbys were read by someone else too, up to those of `judging/record.py`. Each excuse needs a fault that the design now covers in another way: a standby that may serve, or every gateway or replica being out.
One is a loss: nothing now checks that a report names the ten seconds before a standby wakes.

## The last part: calm cells, shared gaps, streams and instruments

A third model, which wrote none of it, read every change to an existing test, checker rule, drill, plant and promise since `89591982`, and compared the lists of tests' names.
It found no lost reading, wrong answer or missed flood.

| Change | Verdict |
|---|---|
| `TestAnAlarmHasTheLatestWeightsAndProofWeighsOne` | **Deleted by mistake:** a new test took its file. It is back, and passes |
| The streams' tests, now against a stand-in host | **Two checks were lost:** that a failed round gives its seat back, and which shard was slow. Both are back, on a real server. The rest are the same, or have a counterpart there |
| The checker excuses what a gateway of a poor site answers | Sound, as for its control processes. In five simulations, all 450 of those `unavailable` answers met the real server's condition for `Levee-Degraded`, so clients would leave. No test holds that |
| P23 excepts the labels of a national stream | Weaker in its letter. Such a stream used to get no label at all, and `unavailable` claims nothing |
| P479: every 5 s in a wide flood | Weaker, and narrow. Only a rule that can open no cell waits, and steps had that turn already. A graver rule is tested to ask at once |
| The test of 3,200 subregions in events of under 20 KB | Stricter than the script that it replaces, which allowed 100 KiB. That wanted one alarm for the whole levee, which blocks gave up |
| The drill `clock-alone` has a district for each flood | The old drill was wrong. Without districts the second flood joins the first alarm, so no `opened` can come. Played so once more, it was posted as `spread` 84 s after the water came, within P441. No drill has such a paced post under a wrong clock |
| The drill `flapping` expects a lone `closed` | **Loosened,** as a known issue with a test. It takes a receiver that is down, and the loss of every control disk |
| The recorder's other excuses, and three of its doctors | Narrow: an alarm that was over before there was a webhook, either secret while the root is replaced, and spoilings that the truth cannot show |
| The ledger's views, sheets and carried digests | As strict. The comparison with a filter moved to `TestViewsAndSheetsChangeNoGap…`, and places are now held against a search of every page |
| Three known issues that became tests; the end node's seeds; the random stories of danger; the checker's dropped alarms | Stricter. No other seed or limit changed, but that CI gives a package 30 minutes for 10 |

### Two tests that passed by luck

`TestReadingsThatAnAttackerDropsCountByTheirBand` passed on one seed of twelve. **The product was right on all twelve:** the alarm opened within a second of when it does with no attacker, and called for action.
The dropped rows come through a neighbour, so the story never happened. The test now has three seeds, bounds the alarm's time and level, and adds backups that collude, which leave nothing but bands. It fails if bands do not count.

`TestADetourDrownsNobody/too_heavy` is quiet on only **44 of 96 seeds,** and on 49 at `89591982`. On the others the detour fails, and living sensors raise a silence alarm, which is a known issue.
Every such alarm closed after the repair, and the flood's alarm stood on all 72 seeds where that was looked at. But **on seed 25 the alarm says that four sensors "stopped reporting", and none had.** That is a new known issue.
The old test stays, and `TestADetourThatFailsCallsNobodyDrownedAndHidesNoFlood` holds the rest on four more seeds.

### Fresh seeds and plants

The changed random tests of the ledger and of danger passed on 40 to 2,000 fresh seeds each. Of 72 runs of the stories of a danger that asks again, on eight fresh seeds, one asked once too often and none too late.
Every plant compiles, but for one that has been mended since. The two whose quotes changed for new code, and the two new ones of the ledger, were played and caught.

**Not read:** the bodies of most new tests. A search showed only that each asserts something.

Two late changes had another reader. The new `TestReadingsThatAnAttackerDropsCountByTheirBand` is stricter than the old. The recorder's P62 now excuses tokens that a new root has ended, which is what that command promises.
