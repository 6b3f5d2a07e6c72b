# L2: a holder that had just returned counted as a copy

**How it showed.** For some seconds after an outage or a new disk, `copies` was 3. Deletion and `hosts apply` went ahead on that, and confirmed notes and a reading were lost.

**Cause.** A holder owed only what the process had had for 3 s. That position stood still while the holder was down, and was empty after a control start.

**Fix.** `debt.go` has the one rule. A holder counts for nothing once it has been down, restarted, reconnected, or silent or unread for 3 s, or the process itself has been held up.
When a later reply of its has been read, all three holders owe everything at once, since the one that was away may have brought old batches. So they do after a fetch from a peer.
A restart also drops the tips that the node had claimed.

**Cost.** `copies` is lower for up to a second longer after such an event.

**Tests.** `TestAHolderIsACopyOnlyByAComparisonSinceItWasAway`, `TestAFollowerThatGetsNoRepliesCountsNoCopies` and `TestRecordsMadeDuringAnOutageAreOwedAtOnceAfterIt`.

**An independent try** read how restarts, listings and a follower without replies bear on `copies`, and found no count too high. Undoing either half of the fix fails a test.
