# Void rules closed a hidden danger for good, and an edit held a calm one open

[Four tries](x-rule-takes-anothers-name.md) at edits of the rules each left a hole, so they are now held to one sentence: a danger keeps its level as far as some rule for its measure has that level and cannot be ruled out,
gains one only from a rule whose limit it has passed, and is held by any other rule no longer than by those that it met; a void edit was never made.

**How it showed.** Two of these were found by reading the code. A test of every small edit against that sentence showed them.

| It showed as | Cause | Fix |
|---|---|---|
| A stolen token's rules closed or lowered an alarm whose sensors had drowned. When they turned out void, it stayed so | The [retrial](a05-flood-under-void-rules.md) judges only readings, and there were none | What stood at the void edit's date is handed to the true rules that cannot be ruled out, unless an operator has cleared it |
| The return from void rules was not seen as a change. Nor was any later edit that ranked below them | A change was told by the highest edition read, which void rules keep | Each record has the rule that it was judged by, and that is compared |
| After an edit, a rule such as `{above: 200}` that was never met held the alarm open for as long as any sensor of the subregion was dead | One silent slot may meet a count of 1 | A rule whose limit no reading has passed lets go once every rule that was met has ceased |

An edit also went by the alarm's one peak, of whatever measure, and so raised the level or failed to. A model tester of the alarms found that, on real processes. It now goes by the peaks of its own measure: `TestAnEditGoesByThePeakOfItsOwnMeasure`.

**Cost.** One optional field in each record of a danger, of about 70 bytes. A danger that comes back is a new alarm. If the subregion is out of sight when rules turn out void, one that had really ended comes back too, until it is seen to be calm.
An alarm that an earlier release opened has no recorded rules, and is held as before.

**Tests.** `TestEveryEditOfTheRulesKeepsADangerWithinItsBounds` tries 35 sets of rules after each of 4, in 4 states of the data, with a restart and as a void edit. `TestEveryPairOfEditsKeepsAHiddenDangerWithinItsBounds` tries every two edits for 2 of those 16 beginnings. All 16 passed when run once.

**A hole in the first try.** Random runs of five edits showed that an alarm which was brought back knew of no rule that had been met, and so was held: `TestADangerThatIsBroughtBackIsHeldNoLongerThanBefore`.
