# A replica with a frozen disk never answered a revocation

**Who found it.** A model that tested storage faults, with `fsfreeze` on a control machine.

**How it showed.** A note got 503 after 5 s. A token's revocation took effect, but had no reply in 40 s.

**Cause.** Five handlers waited for the revisions to be saved, with no time limit.

**Fix.** All five share one wait of 5 s, which also ends when the caller hangs up. One goroutine at most is left with the disk. The reply is 503, so the client asks the other replica, [as the same request](retry-of-rules-undid-later-rules.md). If adding a token fails so, the error says to revoke it and add it again.

**Cost.** A disk that takes over 5 s for the save fails that try.

**Test.** `TestAReplicaWhoseDiskHangsRefusesAChange`.
