# Late growth on a border boil's far side asked nobody while its rule stood unmet

**How it showed.** A boil across a border stood without meeting its rule. A reading of 250 kPa from its far side came over two minutes late, and nobody was asked. A model tester of the alarms left it as a lead, and a test showed it.

**Cause.** The search of a backlog for growth under an unmet rule read only the subregion's own readings.

**Fix.** It takes those [across the border](x-border-growth-unseen.md) too, as the other two searches do.

**Cost.** Judging a backlog reads the neighbour's readings once more, where a boil lies at the border.

**Test.** `TestLateGrowthAcrossABorderAsksOnceUnderAnUnmetRule`.
