# C4: reports that were sent again vouched for a slow clock

**How it showed.** In campaign seed 2001975 a clock was 7.7 s slow, and every storage node said so. For a round it answered all the same, with a watermark 25.7 s old.

**Cause.** A radio cut sent the shard's reports round by the neighbours. They took about as long as the clock was slow, so they looked prompt, and the sensors overrule storage.

**Fix.** Delay can only make a report look later, so any report may show a clock to be slow. But only one with no known delay may show it to be right: a first sending, in the newest batch that its primary has pushed.
A round in which more than one sensor in nine is early vouches for nothing. Nor can the sensors overrule storage against a control process that is in step.

**Cost.** Where most storage clocks are wrong and most reports need a second sending, queries are refused until either ends.

**Test.** `TestReportsThatWereSentAgainDoNotVouchForASlowClock`, with one replica and with two.

**An independent try** read the paths by which a report counts as direct, saw the test fail without the fix, and found nothing.
