# L18: a killed `grow` changed past answers

## How it showed

`levee grow` was killed just after it had signed, and was given again some minutes later. Windows in the old last subregion that had been `complete` gained gaps, for good.

## Cause

The root dated the growth and kept it, and only then published it. Whichever command next published the root's revisions put it in force, with a first period in the past.

## Fix

The root keeps no amendment until a control process has taken it. A control process takes growth only if its own checked clock puts the first period 20 s or more ahead, which also covers a command that is paused.
Once taken, it spreads without the command. So growth is in force before it begins, or never. The sensors' keys still come last.

Added processes now start after the control processes have the amendment, since their keys carry it. So a supervisor may meet a plan that it has not been told of. It opens ports by the plan on disk, and starts without the processes that have no keys yet.

## Cost

If the command dies once the growth is taken, the added sensors owe their slots and are off until it is given again. Meanwhile the added subregions are `unavailable`, and new windows next to them have gaps.

Those gaps used to stay. A settlement that comes after the first period now says until when nobody can have had keys, by a time from before its author found the growth unsettled. The added sensors count as retired until then, and their own subregions as not begun.
A process that has not heard of the settlement excuses nothing, and a sensor that is heard in that time voids its excuse. To postpone the growth by a further amendment would have changed a plan that radios, stores and proofs already hold.
A command that dies in the second between settling and sending the keys still leaves gaps. Test: `TestAddedSensorsOweNothingUntilTheyHaveKeys`.

## Growth that one process alone has taken

Reading that fix showed one more way. Only one control process gets the amendment, and stops between saving it and passing it on, and the command dies too. The growth then surfaced when that process returned, perhaps after its first period, and windows that were `complete` gained gaps.

More rounds do not help: whichever message decides can be the one that is lost. To the others, a silent process that has the amendment looks like one that never got it. So they must not vouch for what it would change.
The claim, which every control process has before the amendment is signed, now names the first period of the added subregions. From then on, the subregions that their sensors could reach are `unavailable` until the turn is decided.
It is decided by the amendment, or by a *lapse*: a control process signs one once it is too late to take the growth, and it has asked every other and none has. That is 10 s before the first period, so with all of them up no answer is affected.

The cost is that the last subregions of the levee are `unavailable` if a `grow` breaks off and a control process stays out of reach, until that returns or is replaced. The rest are answered as usual.
A claim has one more field, there is one more kind of revision, and a proof can give one more reason.

A lapse voids the amendment, should that outlive its taker's disk on a storage node that is cut off: `TestALapsedClaimsAmendmentCountsOnlyIfItWasSettled`.

## Going back from void growth

A model tester of the fixes wiped the only taker after the command had kept the amendment. The claim lapsed, but the authority and that machine's share kept the growth, since a plan never went back to fewer amendments.
So `grow` and `settings set` were refused for good, and one replica listed gaps for sensors that never had keys.

Everything that follows the revisions now asks `State.Plan`, which drops growth whose claim has lapsed. A share catches up with a lapse as with the root's revisions. A control store may go back from that one step, since its sensors never had keys.
For that, the store's mark of growth has four more bytes. Added processes that had been started stay until the next change of the plan, or their machine's next start if it has the lapse.
Tests: `TestAProcessGoesBackFromGrowthWhoseClaimHasLapsed` and `TestTheAuthorityAndAShareGoBackFromGrowthWhoseClaimHasLapsed`.

Growth of spares alone needs no lapse, since they owe no slot: `TestSparesThatOneProcessAloneHasTakenChangeNoAnswerWhenTheyComeToLight`.

## Tests

`TestGrowthThatIsKilledIsInForceOrNowhere`, on real processes, `TestGrowthIsTakenOnlyFromTheRootInItsTurnAndInGoodTime` and `TestNoAnswerIsVouchedForThatGrowthWhichOneProcessAloneMayHaveTakenWouldChange`.

## Between the settlement and the keys

Ctrl-C or SIGTERM just after the settlement kept the keys back, in 2 runs of 2. The command now finishes that step first, for up to a minute: `TestAGrowthThatIsInterruptedOnceItIsSettledStillSendsItsKeys`.

**Still open** for SIGKILL, a power cut or a cut link, as `TestKnownIssueGrowthThatBreaksOffAfterItsSettlementLeavesGaps` shows. Those gaps are true: nobody measured there. These ways to excuse them were judged from the code, and not built:

| Option | Why not |
|---|---|
| Send the keys first | A settlement could then never say that nobody had them |
| Excuse the time later, if the sensors' machine has no keys | A machine that has gone back to a snapshot says the same, after its readings were lost. That is a wrong `complete` |
| Send keys early, and have the control center switch the sensors on | After going back, 0.5.0 would start them before the settlement, which is what keeps `complete` true |
