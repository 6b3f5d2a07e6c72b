# A7: Sensors drowned after a silence alarm was cleared, and none opened

**How it showed.** After a clear, 12 more sensors drowned beside 60, or 80 after 80 had come back. No alarm opened. Under an acknowledged alarm, nobody was asked.

**Cause.** News was measured by the count alone, against the largest that the process had reported.

**Fix.** The sensors that were last heard after what the operator was shown are tried by themselves. If they make a cluster, the alarm asks again or a new one opens. That follows from
the log and the ledger, so it survives a restart. Behind a failing path the living come and go, so an open alarm there still goes by its count, but a count that has halved is now the new baseline.

**Cost.** More asks while sensors keep drowning: one for each cluster after an acknowledgement, and one in 5 minutes before it.

**Tests.** `TestSensorsThatDrownAfterAnAnswerAskAgain`, `TestTroubleThatComesBackIsNotCoveredByTheLastTime`.

**Failed try.** Counting from the last ask made the stragglers of one drowning a second cluster.

**An independent try** traced the run of `levee study drowning` ("storm, 150 m", seed 2) whose ask had gone from 50 s to 245 s. The early ask had been chance, as living sensors next door fell silent. Before and after the fix, 35 deaths behind a failing path asked only when the count next rose, which it need never do.
A cluster that has been lost since the last ask now asks there too, once it has been unheard for 5 minutes. That can be one more ask in 5 minutes. `TestSensorsThatDrownBehindAFailingPathAskAgain` shows it.
