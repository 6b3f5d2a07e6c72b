# A watch that began in a break never named it

**How it showed.** A model tester of the clients started a watch while its link was down. A flood passed in the minute before the link returned, and was neither printed nor `MISSED`.

**Cause.** A reader counted from its first answer, however long it had waited for that.

**Fix.** Once a try has failed, the Go client and the console count from their first try.

**Cost.** A watch whose first server hangs for 2 s begins with a `MISSED` for those seconds.

**Tests.** `TestAStreamThatBeginsInABreakHasMissedItsStart`, and the step *a stream that begins in a break has missed it* of `TestConsoleShowsNothingOldAsPresent`.
