# A young boil hides in a steady subregion

**Found by** a model that read the README's limits.

**How it showed.** A boil of 30 m that rises by 35 kPa a minute lies in a `steady` place until it stands out as its own.

**Cause.** It hardly moves the mean of 500 m.

**What failed.** A place is now `unclear` if the newest readings of any 16 to 48 m are 3.7 standard errors above what that ground read before. Of 100 boils, that leaves 16 in a steady place after a minute, where 24 were, and 5 after 80 s, where 10 were. It is kept, but after 30 s it still leaves 89.

**What is left.** At 30 s the boil's six readings are 9 kPa higher on average, with a standard error of 5. A threshold that found that would be passed somewhere in most calm subregions.

**Cost.** About one calm subregion in 100 is `unclear` at any time (`-bench Trends` in `ledger`).

**Tests.** `TestAYoungBoilSeldomLeavesItsSubregionSteady` and `TestKnownIssueABoilHidesInASteadySubregionForItsFirstMinute`.
