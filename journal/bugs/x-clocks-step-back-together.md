# Clocks that stepped back together gave old windows as `complete`

**How it showed.** The campaign found it, once it drew a slow boot. In seed 9100272 a control process and most storage nodes stepped back by 98 s, and "the last ten minutes" ended 98 s ago.
In 9100105 and 9100384 they started slow, and took a retirement that excused slots from before it was given.

**Cause.** After a jump, storage's word waits for one report that fits the new time. An old report from a backlog fits any slow clock. After a start, nothing held the clock against what the disk had.

**Fix.** After a step back only a fresh first sending will do. And a clock is never in step while it is over 2 s before the newest slot that most of the roster has reported, unless a whole round of reports comes on time.

**Cost.** While the sensors have not vouched for the clock, the roster is sorted once a second.

**What was left.** Servers that all start slow by less than the age of that slot still passed. [Their parts now wait for a fresh report](x-campaign-windows.md).

**Tests.** `TestABacklogVouchesForNoClocksThatStepBackTogether`, `TestServersThatStartBeforeWhatWasReportedTakeNoOrder`, `TestOnlyAFreshReportVouchesForClocksThatAllStepBack`.

**Failed try.** Calling such a clock slow even where it was only unchecked stopped acknowledgements while storage was out.
