# After two breaks, a watch neither printed a late reading nor said to ask for it

**How it showed.** The recorder found it, in `flapping` with seed 5301 at b18990da (P99). `--watch` printed a slot as a gap. Its reading arrived two minutes later, just as a replica lost power.
The watch never printed the reading, and the `MISSED` after that break began 47 s too late to cover it.

**Cause.** The client remembered only a subregion's oldest gap. After a break it told the reader to ask from there to the window's start, and forgot the subregion.
So it also forgot the gaps that were still in the window, and a second break did not cover them. The console had the same fault.

**Fix.** Both also remember when the latest gap ended. If that is within the window, the next break is missed from the window's start.

**Cost.** A reader may be told to ask again about a time whose gaps have been filled.

**Tests.** `TestAGapInTheWindowAtOneBreakIsQueriedAgainAfterTheNext`, and the step *a gap outlasts a break* of `TestConsoleShowsNothingOldAsPresent`.

## News at the window's edge

**How it showed.** A model tester who tried to break that fix found an older hole. A reader that joins gets nothing that is posted during its opening round. If a gap was filled then, and had left the window by the next round, nothing covered it.
Reading the code showed a second of the kind, for any reader: a band older than the watermark waits for the next answer, which the window may have left it out of.

**Cause.** News counted as delivered once a later answer would have it.

**Fix.** When the window passes news that the standing answer lacks, the feed sends it as late. It remembers late news too while a round is under way, and repeats it if a reader has joined. Another shard's gaps with a band count as news.
Putting the news' span in the opening label's `missed` would have had readers query for what the next label mostly brings.

**Cost.** A few more late entries come twice.

**Tests.** `TestWhatComesAsAReaderJoinsIsSentThoughTheWindowPassesIt`, `TestABandThatTheWindowPassesBeforeTheNextAnswerIsLate`, `TestWhatEveryReaderHasIsNotLateAsTheWindowPassesIt`.
