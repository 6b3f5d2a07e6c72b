# No moisture could meet the default rule for action in one place

**Found by** a model that read the default rules.

**Cause.** `extreme` lies half as far again as the alarm limit. With a limit of 70%, that was 105%, so a saturated boil stayed a warning.

**Fix.** Where it would be at or beyond 100% or 0, it lies half way there. Other limits are unchanged.

**Test.** `TestTheExtremeRulesForMoistureCanBeMet`.
