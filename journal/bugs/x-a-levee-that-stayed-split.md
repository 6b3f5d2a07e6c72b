# The campaign missed readings of a levee that was still split

**How it showed.** In seed 9802243, with 30 sensors in 300 m, 2 of 36 recent slots were missing at the end, and still a minute later. The campaign found it.

**Cause.** The rule was wrong. It gives a reading whose way to storage was broken one more minute, and took for granted that the way was there in that minute. Printing each sensor's chain to storage showed that it was not. The slots were listed as gaps, and their readings came in the next minute.

**Fix.** While the way of some missing slots' sensors breaks in the last minute, and the others are within the limit, the rule looks again a minute later. After five minutes it excuses none of them. The limit is unchanged.

**Test.** `TestOnlyASensorWhoseWayHasBrokenGetsAnotherMinute`.
