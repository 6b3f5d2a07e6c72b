# A watch whose window was about as long as `lag` missed a backlog

**How it showed.** A model tester of the clients watched `--last 18s` while a sensor was stranded. Its reading of 172 kPa arrived during a later break, and was neither printed nor `MISSED`.

**Cause.** The watermark waits at a silent slot for `lag`, so such a window passes the slot before it is a gap. A break named only the gaps that had been listed.

**Fix.** Any time that the window passes ahead of the watermark is remembered as a gap is, and named after the next break. That holds in the Go client, in the console and between shards.

**Cost.** A window no longer than `lag` gets a wider `MISSED` after a break, which may hold nothing.

**Tests.** `TestASlotThatTheWindowPassedAheadOfTheWatermarkIsMissedAfterABreak`, `TestABreakInAnotherShardsNewsSaysToQueryWhatPassedAheadOfTheWatermark`,
and the step *what passed ahead of the watermark is missed after a break* of `TestConsoleShowsNothingOldAsPresent`.
