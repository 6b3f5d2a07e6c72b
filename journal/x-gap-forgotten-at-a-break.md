# After two breaks, a watch neither printed a late reading nor said to ask for it

**How it showed.** The recorder found it, in `flapping` with seed 5301 at b18990da (P99). `--watch` printed a slot as a gap. Its reading arrived two minutes later, just as a replica lost power.
The watch never printed the reading, and the `MISSED` after that break began 47 s too late to cover it.

**Cause.** The client remembered only a subregion's oldest gap. After a break it told the reader to ask from there to the window's start, and forgot the subregion.
So it also forgot the gaps that were still in the window, and a second break did not cover them. The console had the same fault.

**Fix.** Both also remember when the latest gap ended. If that is within the window, the next break is missed from the window's start.

**Cost.** A reader may be told to ask again about a time whose gaps have been filled.

**An independent try** could not break this, but found an older hole. A reader that joins gets nothing that is posted during its opening round. If a gap is filled then, and has left the window by the next round, nothing covers it.
That is open, and no fix was tried. One way is to add the span of what was heard in that round to the opening label's `missed`. `TestKnownIssueAReadingThatComesAsAReaderRejoinsIsNotSent` shows it.

**Tests.** `TestAGapInTheWindowAtOneBreakIsQueriedAgainAfterTheNext`, and the step *a gap outlasts a break* of `TestConsoleShowsNothingOldAsPresent`.
