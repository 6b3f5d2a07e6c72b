# An old ask about huge values hid growth in a backlog

**How it showed.** Four sensors read 600 kPa once, and a second boil later asked at 112. That boil rose to 260 kPa while the control processes were down. Its readings arrived, and the alarm stayed acknowledged.
A model tester of the fixes found it, on real processes. A test then showed the same after an honest crest of 270 kPa, and when the huge values came after the growth.

**Cause.** A look on time measures from the last ask. A backlog was measured from all asks together, and single sensors were followed only if the last ask before the reading was far above it.

**Fix.** A late reading is held against the last ask on time before it, those since, and late ones. If any of those is far above it, it is held against its sensor's own mark.
A late finding whose peak is of another time names the sensor that has risen.

**Not chosen.** To let a late ask replace earlier ones too. It may tell of one small place, and a steady flood elsewhere would then ask again.

**Cost.** Growth in a backlog can ask after a higher reading of other sensors has been acknowledged.

**Test.** `TestABacklogsGrowthAsksWhateverWasAskedAboutAtAnotherTime`.
