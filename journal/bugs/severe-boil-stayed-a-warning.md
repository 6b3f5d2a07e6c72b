# A boil of 175 kPa stayed a warning

The only default rule at the level of `action` needed a fifth of a whole subregion's readings. The boil of `docs/storm-night.yaml` is 80 m of 500, so no height made it more than a `warning`, while a flood of 108 kPa was an `action`.

The new default `extreme` is `local` at half as far again as the limit, which is the step by which growth asks. A boil that barely meets it goes between the two levels, and [asks each time](../asking-again.md#what-it-costs).
The four default rules that earlier releases stored in full are still known for the defaults, and gain it. A copy that an operator applied does not.

**Test.** `TestABoilCallsForActionOnceItIsHalfAsHighAgainAsTheLimit`.
