# Each export of a lossy flood waited a minute and exited with 5

**Found** by a model that tried to break the fixes to exports.

**Seen.** With 7% of slots as gaps, seven exports in a row said that alarms might be lacking. So did an export of an earlier window while added subregions had yet to begin. Both came with [that day's fix](mended-export-lacked-the-danger.md).

**Cause.** The export wanted an instant at which no late reading was waiting to be judged, and some always are. Storage that had not begun counted as unread.

**Fix.** The records are dated by the last pass through the waiting readings, and the client waits until that is later than its readings. Windows that are put off count only where no danger is recorded within ten minutes. A subregion that began after the window is passed over.

**Cost.** A put-off window may still add to an exported danger's level or length.

**Test.** `TestATrickleOfLateReadingsHoldsNoExportUp`. The two cases were run again on real processes.
