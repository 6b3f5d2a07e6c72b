# A flood whose readings always came late never reminded

**Found** by a model that read the code. With every reading three minutes late, 35 minutes of flood asked once, under a `remind` of 10 minutes.

**Cause.** A late alarm took all reminders for those of one backlog, which ask only once.

**The fix.** A reminder about a time after the alarm last asked is marked, and opens it again. The mark keeps earlier releases' alarms closed. A late alarm still closes at each acknowledgement, as the manual says.

**Test.** `TestAFloodWhoseReadingsAreAlwaysLateReminds`.
