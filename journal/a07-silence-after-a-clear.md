# A7: Sensors drowned after a silence alarm was cleared, and none opened

**How it showed.** After a clear, 12 more sensors drowned beside 60, or 80 after 80 had come back. No alarm opened. Under an acknowledged alarm, nobody was asked.

**Cause.** News was measured by the count alone, against the largest that the process had reported.

**Fix.** The sensors that were last heard after what the operator was shown are tried by themselves. If they make a cluster, the alarm asks again or a new one opens. That follows from
the log and the ledger, so it survives a restart. Behind a failing path the living come and go, so an open alarm there still goes by its count, but a count that has halved is now the new baseline.

**Cost.** More asks while sensors keep drowning: one for each cluster after an acknowledgement, and one in 5 minutes before it.

**Tests.** `TestSensorsThatDrownAfterAnAnswerAskAgain`, `TestTroubleThatComesBackIsNotCoveredByTheLastTime`.

**Failed try.** Counting from the last ask made the stragglers of one drowning a second cluster.
