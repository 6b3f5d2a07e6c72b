# An alarm that only a lost disk had gets no end of its own

**Found by** the drills `orphaned-alarm` and `stolen`, once P113 had its earlier words again.

**How it shows.** A replica that is cut off announces its isolation. Its disk is then lost, or it is locked out. The webhook's receiver gets no `closed` or `merged` for that id, only a list of the open alarms that lacks it. An alarm that opened after a backup ends in the same way at the restore.

**Cause.** No process that is left has ever seen the id.

**Why it is open.** Nobody can name that id afterwards. The only other way is to announce nothing until it is on two disks, and then a replica that reaches no other disk could never say so. That would be a missed alarm, which is worse.

**Tests.** `TestKnownIssueAnAlarmThatOnlyALostDiskHadGetsNoEndOfItsOwn`. Both drills expect the breach, and demand the list.
