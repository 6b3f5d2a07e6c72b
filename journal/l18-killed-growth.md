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

## What is left

If only one control process gets the amendment, and stops between saving it and passing it on, and the command dies too, the growth surfaces when that process returns. That can be after its first period.
The amendment goes to all of them at once to make this rare. No reading is hidden, since those sensors had no keys, but windows that were `complete` gain gaps.

More rounds do not help: whichever message decides can be the one that is lost. The others would have to withhold `complete` from the claimed date until that process returns. A dead command and a dead replica would then blind the network, which is worse.
`TestKnownIssueGrowthThatOneProcessAloneHasTakenSurfacesLate` shows it, and is expected to fail.

## Tests

`TestGrowthThatIsKilledIsInForceOrNowhere`, on real processes, and `TestGrowthIsTakenOnlyFromTheRootInItsTurnAndInGoodTime`.
