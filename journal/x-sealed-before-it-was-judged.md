# A late flood that was sealed before it was judged raised no alarm

**How it showed.** A backlog came after an outage that had lasted longer than `seal_after`. Its window was thin, so judging it was put off. It was sealed and its batches deleted, and both replicas were then wiped, or killed before a checkpoint. No alarm ever opened. A model tester of the core found it, on real processes.

**Cause.** Only a batch puts a period on the list of those to judge. A segment does not, or each new disk would judge 35 days again.

**Fix.** Batches are not deleted while a period of their time is listed near their subregion, nor for 10 s after, in which its alarm reaches storage.

**Cost.** A deletion can wait up to ten minutes. The limit keeps a captured sensor that trickles old readings from stopping deletion.

**Test.** `TestALateFloodIsJudgedThoughItIsSealedAndBothReplicasLoseTheirDisks`.
