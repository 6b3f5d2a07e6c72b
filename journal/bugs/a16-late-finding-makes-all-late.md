# A16: One late finding made a whole alarm late

**How it showed.** A flood that had been raised on time, and had stood for 13 minutes, read "came late", with the times of one late window next door.

**Cause.** `late` was set if any episode was late, and `during` had only those episodes' times.

**Fix.** An alarm is `late` only if its beginning, or a peak half as high again, was found late, and `during` then takes in what was raised on time. Otherwise its reason ends by naming the late part's subregions and times.

**Cost.** A program that wants every alarm with a late part must look for `during`, not `late`.

**Test.** `TestAnAlarmOnTimeIsNotMadeLateByALaterFinding`.

**An independent try** read the alarm's description and the checker's rules for it, and found nothing.
