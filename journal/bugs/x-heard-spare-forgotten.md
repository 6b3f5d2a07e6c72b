# A replica on a new disk forgot that a spare had been heard

**How it showed.** A spare was switched on without `enroll`, was heard, and later fell silent. Once its last reading had expired, a replica with a new disk said `complete`, where its twin listed the gaps. A model tester of the core found it, on real processes.

**Cause.** Only the ledger and the expiring logs knew that it had been heard.

**Fix.** The control center files that in the office logs, which never expire, as it does when a retired sensor is heard. It goes by the ledger, so an upgrade mends earlier spares too.

**Cost.** One record for each such spare, in each subregion within its reach.

**Tests.** `TestASpareThatWasHeardOwesItsSlotsAfterItsReportsHaveExpired`. In `TestASpareHeardOnlyInUnreadHistoryBlocksComplete`, the `unavailable` part now lists the spare's gap too.
