# A watch that polled, or printed JSON, let readings pass unseen

**How it showed.** A model tester of the clients slowed a watch's link for a minute. Long afterwards a flood passed during an outage, and 82 of its 96 readings were neither printed nor `MISSED`.
The same tester had a reading of 172 kPa come and leave between two lines of `--watch --json --every 30s`.

**Cause.** A stream that is too large for its link gives way to polling for good, and nothing compared one poll with the next. The JSON watch printed only whole answers, and what the server had called late.

**Fix.** A poll counts as a stream that broke after one label, by the client's own rule (`client.Vigil`), and carries on from what the stream had seen. That rule now also names what the window passed unvouched in a break of under 2 s.
The JSON watch prints as `late` whatever the window has passed and no line had.

**Cost.** A polling watch gives `MISSED` for every gap that leaves its window, whether or not it is filled later. It joins them, so as to print at most two a minute.

**Tests.** `TestAWatchThatHasTurnedToPollingSaysWhatHasLeftItsWindow`, `TestAJSONWatchPrintsWhatCameAndLeftBetweenTwoAnswers`, `TestHoweverShortABreakIsWhatTheWindowHasPassedUnvouchedIsMissed`.

**Other options.** Trying the stream again now and then would leave the watch with no answer for up to a minute each time, on a link that is still slow.
