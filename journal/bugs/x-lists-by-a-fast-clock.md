# A fast clock hid recent actions and closed alarms

**How it showed.** With the only living replica's clock 2 h fast, `levee actions --last 1h` printed nothing, and `levee alarms --last 1h` left out an alarm that had just closed. Both exited with 0. The model tester who checks every promise found it, on real processes, as a breach of P27.

**Cause.** Lists are served under a wrong clock, so that an operator can find out, but `last` was counted back from that clock.

**Fix.** It is counted back from the time by which the process dates its records.

**Cost.** None.

**Test.** `TestAWrongClockMovesNoWindowOfAList`.
