# A wrong clock hid growth under a rule that stood unmet

**How it showed.** An acknowledged rule stood unmet at 110 kPa. The one live replica's clock was an hour fast for 3 minutes, in which a sensor read 300 kPa, on time. Nobody was asked, then or later.
A model tester of the fixes found it, on real processes.

**Cause.** The look at the present follows such growth only with a clock that is in step. The look at each period that comes due followed it only if the period was old.

**Fix.** That second look also follows it while the clock is out of step. It rests on the readings' own dates.

**Cost.** Such an ask waits until its period is due.

**Test.** `TestGrowthUnderAnUnmetRuleAsksOnceWhileTheClockIsWrong`.
