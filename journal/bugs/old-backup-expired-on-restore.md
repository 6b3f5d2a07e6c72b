# A restored backup that was older than the retention deleted its readings

**How it showed.** A backup was restored for an inquiry. Within a minute of the start it had no readings, and nothing had said so.

**Cause.** The retention counts from the present, and a restore kept it.

**Fix.** If the backup is older than half the retention, `restore` makes that ten years, and prints the command that sets it back. See [the decision](../salvage.md#decisions).

**Test.** `TestTheReadingsOfAnOldBackupStayUntilAnOperatorDecides`.
