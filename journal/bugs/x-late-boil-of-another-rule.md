# A second boil that was a little late asked nobody if it met another rule

**How it showed.** A boil met a rule of 2 minutes, and was acknowledged. While the control processes were down for 48 s, a second one met a rule of 30 s of the same level, 130 m away. Nobody was asked.
A model tester of the fixes found it, on real processes.

**Cause.** A recent window in a new place was raised only if its own rule stood, and no rule had been edited since. Otherwise it was dropped.

**Fix.** Any open episode will do. Without one, or if that rule has been edited since, it becomes a late finding.

**Cost.** None known.

**Test.** `TestASecondBoilThatMeetsAnotherRuleAsksOnceHoweverLate`.
