# After a jump of its clock, a node said for seconds that it could reach no backup

**How it showed.** In the recorder's drill `storage-clocks`, with seed 7101, a subregion was `unavailable` for over 3 s after its node's clock was set. Both backups were well. The model that ran the check of the promises traced it.

**Cause.** A jump counts as a pause of up to an hour. A batch that was on its way then seemed to have waited that long, and the trouble stood until the next one was confirmed.

**Fix.** The wait for a backup leaves out a pause, but for its first moment. So a clock that keeps jumping cannot hide a real cut.

**Cost.** A node that is cut from its backups while it is paused says so only once it has run for the usual time.

**Test.** `TestAJumpOfItsClockDoesNotLeaveANodeWithoutABackup`.
