# A rule that took another's name lowered or closed its alarm

**How it showed.** Silence held an action alarm open. An operator renamed its rule, and gave the old name to a warning. The alarm fell to `warning`, and with a moisture rule it closed. A model tester of the core found it, on real processes.

**Cause.** A danger stands under its rule's name, and was taken for renamed only if no rule had that name.

**Fix.** When a standing name's rule changes, each other rule for that measure which cannot be ruled out stands too, unmet and no graver than before. It ends as any rule does.

**A first try** did so only for rules that were new too, and no graver. A model tester of the fix closed the alarm all the same, with a rename in two edits, and with a graver rule.
The next tester lowered it, by changing a warning in the same edit: the renamed rule became that warning's heir. A rule that stands unmet now counts only at the level that it has.
That tester also raised a warning to `action`, by making such an heir stricter. It becomes graver only if it is met, or its level is raised.
A third lowered it in an outage, by giving the action rule a standing warning's name, and raised it by a rule whose limit no reading had passed. A standing rule now always counts at its own level, and an edit makes it graver only if the peak is beyond its limit.

**Cost.** After a change of rules, a held alarm can name a rule that has not been met.

**Tests.** `TestARenamedRuleHoldsItsAlarmThoughAnotherTakesItsName`, `TestAHeldAlarmKeepsItsLevelThroughSeveralEditsOfItsRules`.
