# Making a rule stricter closed its alarm, with the sensors drowned

**How it showed.** An unnamed rule held an `action` alarm open in a subregion whose sensors had drowned. An operator lowered its count, and within 50 s the alarm closed, while the flood went on. An outage did the same. A model tester of the clients found it, on real processes.

**Cause.** An unnamed rule's name is its description, so any edit makes it another rule. One that had gone was ended whatever was known, and its successor had no readings to meet.

**Fix.** A rule that has gone ends only once each remaining rule for its measure stands, or is known not to be met. That takes what ending any rule takes: a clear view, the place still heard, and too few silent slots to hide anything.

**Cost.** After a change of rules, dead sensors can hold the old rule's alarm open until they are retired or it is cleared.

**Tests.** `TestChangingARuleEndsNoAlarmWhileItsReadingsAreMissing`.

**Another model tester** found that the alarm still closed for a boil on a border, whose other side had drowned. A rule with `within` must now be under half its threshold, as when it stands: `TestALengthIsNotRuledOutByOneSideOfABorder`.
That tester also found a bug of the fix itself. The rule that was held never lapsed, so a second flood in its place stayed under the first one's acknowledgement. It now lapses when it would have ended before: `TestASecondFloodAsksThoughAChangedRuleHoldsTheAlarmOpen`.

**A failed try.** That fix at first also ended the old rule once any as grave stood. A third model tester showed that a wider flood's rule then passed for its successor, and closed a drowned boil's alarm as it receded: `TestAnotherRuleThatStoodMeanwhileDoesNotEndAChangedOne`.
