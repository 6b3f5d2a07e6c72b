# Drops went uncounted once a sensor had lost its count

**Found** by a model that tested the sensors.

**Seen.** A sensor dropped 52 readings, lost its flash, and dropped 26 more. The status still said 52.

**Cause.** It counted from 0 again, and the ledger keeps the highest count.

**Fix.** A lower count in a later period begins a new run, and the highest of each run add up. Only the newest reading's report tells the count, so that a resend cannot look like a fall.

**Failed first.** Naming each count in the report was exact. But reports are stored, and 0.5.0 cannot read that form: a model that tried to break the fix went back in place, and those reports' readings became gaps. The report is as it was again.

**Cost.** A few numbers in the ledger for each sensor that has dropped readings. A new count that is no lower than the old when it is first heard still hides the old. Readings on the lost flash itself are not counted, since nothing that is left knows of them: see `TestKnownIssueReadingsOnALostFlashAreNotCountedAsDropped`.

**Test.** `TestDropsAddUpOverEveryFlashThatASensorHasHad`.
