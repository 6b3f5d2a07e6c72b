# Each export of a lossy flood waited a minute and exited with 5

**Found** by a model that tried to break the fixes to exports.

**Seen.** With 7% of slots as gaps, seven exports in a row said that alarms might be lacking. So did an export of an earlier window while added subregions had yet to begin. Both came with [that day's fix](mended-export-lacked-the-danger.md).

**Cause.** The export wanted an instant at which no late reading was waiting to be judged, and some always are. Storage that had not begun counted as unread.

**Fix.** The records are dated by the last pass through the waiting readings, and the client waits until that is later than its readings. A subregion that began after the window is passed over.

**Windows that are put off** for want of calm readings at first counted only where no danger was recorded within ten minutes. In a simulated outage, an export was then called whole for 30 s with a `warning` that was about to become an `action`.
Such a window is now also tried as it will be once it has waited. It holds an export up unless the alarms already have that level, length, peak and ask. Counting every one was rejected, since a flood with dead sensors keeps putting windows off.

**Cost.** A thin window is tried twice. After a restart, and while a long backlog drains, every window that is put off holds an export up, for at most five minutes after its readings have stopped coming. In simulated floods of 4 subregions with 12 and 30% of frames lost, none did in 600 looks.

**Test.** `TestATrickleOfLateReadingsHoldsNoExportUp`. The two cases were run again on real processes. For windows that are put off: `TestNoExportIsWholeWhileAPutOffWindowHasAGraverDanger` and `TestAPutOffWindowThatAddsNothingHoldsNoExportUp`.

**After a restart.** A model that tested that fix restarted one replica in a lossy flood with a fifth of the sensors dead. An export then waited 77 s and exited with 5, though the twin was sound; with both restarted that lasted 275 s. Which windows are idle is not saved.
The client now asks the other replicas, and takes the records of one that has judged all and lacks nothing more. That costs one more request for each replica in each second of waiting. `TestAnExportTakesItsRecordsFromAReplicaThatHasJudgedAll`, `TestAnExportWaitsRatherThanTakeRecordsThatLackMore`.

**Open** if no replica has run throughout. Likewise if replicas of different rank have restarted in two shards, since each asks its opposite number. To take a window of unknown state for idle was tried, and failed: another was then recorded as not idle. The fix stays, since an understated danger is worse. `TestKnownIssueARestartMakesIdlePutOffWindowsUnjudged`.
