# A replica that woke from a pause took a token that had been revoked meanwhile

**How it showed.** The audit's drill `replicas` revokes a token while one replica is paused. Two requests with that token lay in its sockets, and were answered 30 ms after it woke. A test then had the webhook's key from it in the same way.

**Cause.** After a pause, a request waited only for the clock to be vouched for. The revisions mostly came first, but need not. Requests that need no clock did not wait at all.

**Fix.** A process that finds that it has not been running for half a second asks the other control processes for their revisions, or else a storage node, before it takes a client's token. A list's token is also checked again after its last wait.

**Cost.** The first requests after a stall wait for one exchange, and for up to one deadline if some process does not answer.

**Test.** `TestAProcessThatWasPausedAsksTheOthersBeforeItTakesAToken`.
