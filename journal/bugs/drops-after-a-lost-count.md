# Drops went uncounted once a sensor had lost its count

**Found** by a model that tested the sensors.

**Seen.** A sensor dropped 52 readings, lost its flash, and dropped 26 more. The status still said 52.

**Cause.** It counted from 0 again, and the ledger keeps the highest count.

**Fix.** A lower count in a later period begins a new run, and the highest of each run add up. Only the newest reading's report tells the count, so that a resend cannot look like a fall.

**Failed first.** Naming each count in the report was exact. But reports are stored, and 0.5.0 cannot read that form: a model that tried to break the fix went back in place, and those reports' readings became gaps. The report is as it was again.

**Then.** A count also falls when a move goes on from a copy of the flash, and all earlier drops were then counted twice. A new flash cannot have dropped more readings than were taken since the last count, so a higher one now continues the old run.

**Cost.** A few numbers in the ledger for each sensor that has dropped readings. A new count that is no lower than the old when it is first heard still hides the old.

**Open.** Readings on the lost flash itself are not counted. Nothing that is left knows of them, and the control center cannot tell them from slots in which the sensor was off. A file that is cut short has the same bytes as one whose last pages have had their receipts.
A tally in a second file was considered and not built. It would mostly be lost with the first, and 0.5.0 would not keep it, so readings delivered after going back would later count as dropped. See `TestKnownIssueReadingsOnALostFlashAreNotCountedAsDropped`.

**Tests.** `TestDropsAddUpOverEveryFlashThatASensorHasHad` and `TestACountThatFallsBackToACopyIsNotAddedAgain`.
