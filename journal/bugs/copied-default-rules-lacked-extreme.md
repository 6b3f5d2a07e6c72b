# Under a copy of the old default rules, no boil called for action

**Found** by a model that read the journal, as the remainder of [an earlier bug](severe-boil-stayed-a-warning.md).

**Cause.** A list that an operator had applied was taken literally, even if it was just the four default rules of its day.

**The fix.** Such a list from an earlier release is read as the default rules. One that is applied now is marked as chosen, and stays as it is. So does an edited copy. Somebody who removed only `extreme` under 0.5.0 gets it back, since the two cannot be told apart, and must apply the list again.

**Test.** `TestACopyOfTheOldDefaultRulesGainsTheOneForABoil`.
