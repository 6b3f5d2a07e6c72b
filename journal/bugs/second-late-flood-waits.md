# A second flood in a backlog waited for the backlog's end

**What went wrong.** Once a backlog has asked about one flood, another that is no graver is put off, for five minutes at most. The periods beside a late flood are then judged out of turn, and went first whenever they were listed.
A backlog that kept adding to the first flood listed them again and again, so the second flood's turn never came while it drained. It was late, and not lost.

**How it was found.** By a test of another change, in which a backlog adds to three hours of periods every second.

**The fix.** A period is taken out of turn only once in each pass.

**Test.** `TestADrainingBacklogHasAKnownFloodJudgedSeldomAndHidesNothing`.
