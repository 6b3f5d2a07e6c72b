# An edit of the rules hid growth under a rule that stood unmet

**How it showed.** An acknowledged rule stood unmet at 110 kPa. In an outage one sensor read 300 kPa, and the operator added a moisture rule for another subregion. After the repair nobody was asked.
A model tester of the fixes found it, on real processes. A test then showed that after a rule was renamed, growth asked nobody even on time.

**Cause.** Only the readings of the current edition were searched for such growth, and only for a rule that stood under its own name and level.

**Fix.** Readings are searched by the rules of their time, on time or late. The ask goes under whatever stands for that danger now: the rule's name, its heir, or a name that was taken away. It keeps that one's level and rule, so it undoes no edit.

**Cost.** While a name that was taken away stands, each rule of its measure reads two minutes of readings at each look.

**Test.** `TestGrowthUnderAnUnmetRuleAsksOnceAfterAnEdit`.
