# Old floods asked again after a refill

**Found** by a model that tested history. After all control disks were replaced, the floods of a generated past were open again, "by readings that arrived late".

**Cause.** The replies to challenges about old gaps were sealed into small further segments, marked as yet to be judged. A new disk that fetched one before its hour's first segment took its bands for news. The past's alarms have no asks, so they covered nothing.

**The fix.** A segment whose readings and bands are all in earlier ones says so in its entry, and passes on no duty to judge. Entries of earlier releases stay as they are.

**Test.** `TestASegmentThatOnlyAddsAWitnessLeavesNothingToJudge`.
