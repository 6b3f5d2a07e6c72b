# A replica that started in an outage waited for readings that it refused itself

**How it showed.** Both replicas restarted while all storage was out. The one that was a few batches behind gave every request 503 for as long as the outage lasted, where 0.3.0 served after 16 s. The model that ran the check of the promises found it, in the drill `unvouched` with seed 8201.

**Cause.** A starting process had come to wait for its twin's readings of a subregion whose primary is out. But it takes none until storage, or a process that has heard storage, has vouched for its revisions.

**Fix.** It waits only for readings that it may take.

**Cost.** None. Its replies are still marked as perhaps lacking readings, so clients prefer the twin.

**Test.** `TestAReplicaThatStartsInAnOutageBehindItsTwinServesAndSaysWhatItLacks`.
