# A late flood that was sealed before it was judged raised no alarm

**How it showed.** A backlog came after an outage that had lasted longer than `seal_after`. Its window was thin, so judging it was put off. It was sealed and its batches deleted, and both replicas were then wiped, or killed before a checkpoint. No alarm ever opened. A model tester of the core found it, on real processes.

**Cause.** Only a batch puts a period on the list of those to judge. A segment does not, or each new disk would judge 35 days again.

**Fix.** A batch is not deleted while one of its readings' periods is listed, unless this process has judged all that the log held up to there.

**Two tries held too much.** Putting off the whole deletion while any old period was listed failed 22 of 1,500 campaign seeds, for late sealing. Holding every batch of a listed period, also those long judged, failed 3.

**Cost.** A backlog's originals stay for as long as its judging is put off, which is five minutes at a time. Campaign seeds 9700072, 9700582 and 9701352 still fail for that: their first originals are there after nine minutes. No answer is wrong in them, and a missed flood is worse.

**Test.** `TestALateFloodIsJudgedThoughItIsSealedAndBothReplicasLoseTheirDisks`.
