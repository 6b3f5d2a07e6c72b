# A restore under a wrong clock left a new flood under the backup's acknowledgement

**How it showed.** Only `levee restore` had a clock that was an hour off, either way. A flood after the restore met an action rule, and nobody was asked. Under a slow one, a survivor's sealed hours also stayed unread. A model tester of the operator's tools found it, on real processes.

**Cause.** [A danger asks again after a restore](x-flood-under-the-backups-alarm.md), whose date was the era's number. That comes from the operator's machine, at a time when no server can check it.

**Fix.** The restored network dates itself. The first control process that has caught up, and whose clock storage vouches for, records when it started. Dangers go by that, and so do the rules for a survivor's segments, witnesses and old keys.
A danger from before then still goes by the era's number, since sensors may run before any control process does.

**Cost.** One record in each subregion's office log for each restore. A flood that was judged both before and after the first control process started can ask twice.

**What is left.** An era that an earlier release began keeps its own date.

**Test.** `TestAFloodAfterARestoreAsksWhateverTheRestoresClockSaid`.
