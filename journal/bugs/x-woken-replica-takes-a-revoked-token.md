# A replica that woke from a pause took a token that had been revoked meanwhile

**How it showed.** The audit's drill `replicas` revokes a token while one replica is paused. Two requests with that token lay in its sockets, and were answered 30 ms after it woke. A test then had the webhook's key from it in the same way.

The model that ran the check of the promises then had `/metrics` and `/v1/settings` for a revoked token from a replica that had just started.

**Cause.** After a pause, a request waited only for the clock to be vouched for. The revisions mostly came first, but need not. Requests that need no clock did not wait at all.

**Fix.** A process that finds that it has not been running for half a second asks for revisions before it takes a client's token. Every other control process must answer, or a storage node. If none does within a deadline it takes only the built-in tokens, and for 16 s gives nothing that only an operator may read.
A list's token is checked again after its last wait. A process that starts takes no client's token until it has been told the revisions, or has given up waiting for them.

**What failed.** A model tester of the fix found three holes in it, on real processes.

- Any one control process was enough, so two that woke together vouched for each other. My first mend polled the links, on which a control process answers too.
- The one wait ended before storage had called again over a satellite, and the token got a backup.
- That wait could outlast the 2 s in which a request counts as having lain in a socket, so a retirement that its sender had given up was carried out. That is now noted as the request is read.

**Cost.** The first requests after a stall wait for one exchange, and for up to one deadline if some process does not answer. `/metrics` gives 503 for the first moments of a process, and for 16 s if it reaches nobody.

**Tests.** `TestAProcessThatWasPausedAsksTheOthersBeforeItTakesAToken`, `TestProcessesThatWakeTogetherGiveNoSecretUntilStorageHasAnswered`, `TestAnActionThatMetAStallIsRefusedHoweverLongItsTokenIsChecked`, `TestAProcessThatIsStartingGivesAnOperatorNoSecrets`.

**A replica that reaches nobody** at first served every token's queries, so that a flood could be seen. The built-in tokens are enough for that. It now refuses named ones until it has been answered, after a start as after a pause.
That costs them their answers at a process that has been away, lacks storage and lacks another control process. A built-in token that was rotated meanwhile still gets its queries there, as at a process that is only cut off, and the rotation names that process.
`TestAReplicaThatWasAwayTakesNoNamedTokenUntilItHearsAnother`.

**A start beside a peer that was away too.** A model tester of that fix restarted a replica beside one that had only been paused, and the first took the second's word. A start now needs a storage node or every other control process, as a pause does: `TestAReplicaThatStartsTakesNoNamedTokenOnTheWordOfOneThatWasAwayToo`.
