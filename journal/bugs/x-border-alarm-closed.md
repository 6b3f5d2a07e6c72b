# An alarm on a border closed for missing data

**How it showed.** A boil covered two sensors west of a border and one east of it. The two drowned, and the alarm closed while the third still read 140 kPa. A model tester of the core found it, on real processes.

**Cause.** A rule with `within` is met by both sides of a border together, but was ended by one side's worst case alone, held against the whole count.

**Fix.** If the alarm's place is within that length of a border, the worst case adds up both sides. A silent slot that is charged to both counts once.

**Cost.** Dead sensors on both sides of a border can hold such an alarm open between them.

**Test.** `TestADangerOnABorderDoesNotEndForMissingData`.
