# The backup's `network.json` did not catch up in a restored network

**How it showed.** A model tester of the operator's tools restored a network on one machine, grew it, and repaired `network.json` from the backup as the runbook says. `levee up` then asked for a share, which one machine does not have.

**Cause.** A manifest of an earlier era was never brought up to the revisions, since a survivor's has the lost network's moves.

**Fix.** A network on one machine has no moves, so its manifest enters the era of its revisions.

**Cost.** None.

**Test.** `TestTheBackupsManifestCatchesUpInARestoredNetworkOnOneMachine`.
