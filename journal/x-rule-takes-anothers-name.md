# A rule that took another's name lowered or closed its alarm

**How it showed.** Silence held an action alarm open. An operator renamed its rule, and gave the old name to a warning. The alarm fell to `warning`, and with a moisture rule it closed. A model tester of the core found it, on real processes.

**Cause.** A danger stands under its rule's name, and was taken for renamed only if no rule had that name.

**Fix.** When a standing name's rule changes, each new or changed rule for that measure which cannot be ruled out stands too, unmet and no graver than before. It ends as any rule does.

**Cost.** Changing several rules under a held alarm can leave more of them standing.

**Test.** `TestARenamedRuleHoldsItsAlarmThoughAnotherTakesItsName`.
