# A replica that woke from a pause took a token that had been revoked meanwhile

**How it showed.** The audit's drill `replicas` revokes a token while one replica is paused. Two requests with that token lay in its sockets, and were answered 30 ms after it woke. A test then had the webhook's key from it in the same way.

The model that ran the check of the promises then had `/metrics` and `/v1/settings` for a revoked token from a replica that had just started.

**Cause.** After a pause, a request waited only for the clock to be vouched for. The revisions mostly came first, but need not. Requests that need no clock did not wait at all.

**Fix.** A process that finds that it has not been running for half a second asks the other control processes for their revisions before it takes a client's token. Unless all of them answer, it asks a storage node too: a model tester of the fix woke two together, which at first vouched for each other. A list's token is also checked again after its last wait.
One that starts takes no client's token until it has been told the revisions, or has given up waiting for them.

**Cost.** The first requests after a stall wait for one exchange, and for up to one deadline if some process does not answer. `/metrics` gives 503 for the first moments of a process, and until it is ready if it reaches nobody.

**Tests.** `TestAProcessThatWasPausedAsksTheOthersBeforeItTakesAToken`, `TestProcessesThatWakeTogetherAskStorageBeforeTheyTakeAToken`, `TestAProcessThatIsStartingGivesAnOperatorNoSecrets`.
