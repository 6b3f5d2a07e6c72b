# L7: ten seconds of slow clocks deleted batches that no segment stood for

**How it showed.** Every server booted a day slow, and was put right after 10 s. Three minutes later all the unsealed batches were gone from every holder.

**Cause.** A report dated far ahead of its batch's arrival does not keep that batch. The time of arrival was noted by the servers' clocks alone, so true reports looked absurd for good.

**Fix.** An arrival is noted in steady time, and dated backwards from the present when a batch is judged. That happens only while the sensors agree with the clock: sealing now
stops altogether without that. The date is also never earlier than what most sensors had reported.

Noting arrivals only while the sensors agree would not have been enough. Their reports show that it is at least so late, and what is needed here is that it was no later.

**Cost.** After a pause, a captured sensor's reports can hold up their chain for as much longer as the pause took.

**Test.** `TestReportsThatSlowClocksTookForAbsurdAreSealedBeforeTheyGo`.

**An independent try** went through steps, sleeps and restarts between an arrival and its judging, saw the test fail without the fix, and found nothing.
