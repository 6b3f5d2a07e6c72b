# A control process could hang for good just after a pause

**Found** by the drill `shards`, with seed 72011.

**Seen.** Two seconds after it was resumed, control 0 stopped answering anything, for the rest of the drill.

**Cause.** No stack was kept, so this was found by reading, and then shown by the test. After a pause, a part's standing asks the ledger for silences. The quick way to answer asks for that standing while it holds the ledger's read lock. A writer that came between the two locks waited for the first, and the second for it. This came with the fix that has a waking replica read its neighbours' logs.

**Fix.** The quick way gets a standing that never reads the ledger, and is not taken if the ledger has a say.

**Cost.** Queries take the slower way for up to 15 s after a pause.

**Test.** `TestAnAnswerJustAfterAPauseTakesTheLedgersLockOnce`.
