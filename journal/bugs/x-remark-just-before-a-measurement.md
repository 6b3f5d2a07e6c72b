# Another instrument's `ERR` cut hours of gaps into a logger's record

**How it showed.** A second probe, polled 5 s before an hourly one, said `ERR` for a day. The replay made 15 of the sound probe's 48 hours gaps. A modem's `no signal` did the same. A model tester of [the earlier fix](x-empty-cell-beside-a-status.md) found it.

**Cause.** A word of failure counted as a failed measurement if one was about due, although that measurement came just after. Every second interval was then 5 s, and was taken for the logger's step.

**Fix.** Such a row is passed over if the instrument's own row follows within a twentieth of the step, counted from the row or from when the measurement was due, whichever is later.

**Cost.** If the instrument itself fails and a second try succeeds that soon, the value before may stand for that moment.

**Test.** `TestARemarkJustBeforeTheMeasurementThatWasDueIsNoGap`.

**A model tester of this fix** brought the gaps back with one extra row, which shortened the step. "At once" became a twentieth of the time since the last row, if that was longer. Another then showed that after a hole of three days this passed over three hours of failures, where `hold` bridged the hole. So that time now counts only up to the median interval: the file's, or that of the last three if it is longer.
