# W3: a cut-off replica gave its own blindness as the truth

**How it showed.** With one replica cut off and all else well, `levee sensors` listed every sensor as silent, and `levee status` every node as down.

**Cause.** Only the lists of alarms and actions were marked as degraded, so the client had no reason to ask the other replica.

**Fix.** Every reply without a label is marked while the process is cut off, also between shards. If no replica does better, a list of sensors names those subregions in `unreachable`.

**Cost.** While a replica reaches neither its twin nor most storage nodes, a client asks both.

**Tests.** `TestEveryListOfACutOffReplicaSaysSo` and `TestAListThatIsRelayedFromACutOffReplicaSaysSo`.

**An independent try** read when a reply is marked, and found nothing. Undoing the fix fails its test.
