# A boil on a border grew unasked on its smaller side

**How it showed.** A boil of 90 kPa lay across a border, with 8 of its 52 m on the far side. That part rose to 250 kPa, and the acknowledged alarm kept a peak of 95. A model tester of the core promises found it, on real processes.

**Cause.** The length counts for the side with most of its high readings, and the peak and growth were read from that side alone.

**Fix.** Where a subregion has half of a rule's count within that rule's length of a border, the other side's high readings within that length count towards its peak and growth, on time and late. They do not while that side shows such a danger itself.

**Not chosen.** To open an episode on the smaller side too would have it come and go with each sensor that walks by, and ask each time.

**Cost.** An alarm's peak can lie in a subregion that it does not list. At the border of two shards, one growth can ask on both sides.

**Test.** `TestABoilOnABorderAsksWhenItGrowsOnItsSmallerSide`.
