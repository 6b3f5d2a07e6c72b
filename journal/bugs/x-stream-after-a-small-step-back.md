# After a clock stepped back by 1.7 s, a live answer stayed `unavailable`

**How it showed.** The console said "The link is too slow" for good, and a watch through one address printed nothing more. A model tester of the clients found it, on real processes and in a browser.

**Cause.** Both [disbelieve a label](x-console-believes-late-labels.md) that comes 1.5 s later than the promptest on its connection, and began a new one only at 8 s. A step between the two, or a night's drift between the machines, looks like a delay that never ends.

**Fix.** Labels that stay late alike for two spells of 2 s begin a new stream, which measures afresh. Those that catch up, or fall further behind, are treated as before.

**Cost.** Such a step still costs about 6 s of `unavailable`.

**Tests.** `TestAStreamRecoversFromAClockThatIsSetBack`, and "labels that stay late begin a new stream" in `TestConsoleShowsNothingOldAsPresent`.
