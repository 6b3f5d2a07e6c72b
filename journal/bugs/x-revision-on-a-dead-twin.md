# A wiped replica took a token that only its dead twin knew to be revoked

**How it showed.** In the recorder's drill `lost-confirmation`, with seed 7401, both replicas confirmed a revocation while storage was out. One was killed, the other wiped, and storage came back. The token was answered for 38 s, until the first was back. The model that ran the check of the promises traced it.

**Cause.** Two control disks confirm a revision in an outage, so storage never had it. The wiped process marked its operator log, but not its rules, settings or tokens, and took storage's word that it had every revision.

**Fix.** No disk in reach has the revocation, so the process cannot know which token to refuse. It refuses every named one with 503, and marks its lists, rules and settings, until each other control process has given it their revisions.
The same holds if its store shows that it had more revisions than its `revisions.json` now has. It takes the tokens that it has added itself since it started.

The built-in tokens go on, so that a flood can be seen. That is sound only if storage knows of their ends. So the design's rule that two control disks will do no longer covers a rotation or rekey: with storage out it is in force, but exits with 3 until it has been published again. On one machine every process reads the root's own file, so nothing changes there.

**Cost.** After two such failures, programs with named tokens have no answers from that process until the other is back or replaced. So it is in a restored network that lacks a control machine, and in one that began without a control process.
One failure costs nothing, and nor does an upgrade. The store has the key `Saved revisions`, and the reply to the root has the field `unstored`.

**Rejected.** Refusing the built-in tokens too would hide a flood from everybody. Storage cannot testify that it was never out, since a cut just before the two failures leaves no trace on it.

**No fix is possible** for danger rules. The wiped process sees the same whether or not its twin took new rules in the last moment, and no disk in reach has them. It judges by those that it has, and marks them and its alarms.
Only a refusal to confirm rules in an outage would change the promise, and it would put no rule in force. That last was wrong: such rules are now [in force, but not confirmed](confirmed-on-control-disks-alone.md).

**Not closed, by reading.** A process that is wiped before its own subregions have begun takes itself for new. It has since been [fixed](new-shard-forgot-a-revocation.md).

**Tests.** `TestAReplicaThatHasLostItsRevisionsTakesNoNamedTokenUntilItHasMetItsTwin`, `TestOneFailureCostsNoNamedToken`, and on real processes `TestARotationIsConfirmedOnlyOnceStorageHasIt`.

**From a copy.** On one machine a rotation needed no storage, since every process reads the root's own file. A model tester of the fix rotated from a copy of the directory, whose file none reads, and the thief came back. A copy now gets status 3 too: `TestARotationFromACopyIsConfirmedOnlyOnceStorageHasIt`.
The next tester had the copy on another machine, where the path in its lock was missing, as after a move. The path must now exist: `TestOnlyTheDirectoryThatItsLockNamesIsWhereTheNetworkRuns`.

**A lone replica** never met another, so it counted as new for good, and shut named tokens out once a second was added and not yet running. The same tester found that. It now counts as whole once it has caught up: `TestALoneReplicaHasAllItsRevisionsOnceItHasCaughtUp`.
The next tester set it up again from a share of before the growth, in an outage, and it took itself for alone. The last check of the promises then had two stale nodes vouch for the old plan. It must now have had its plan from most of storage: `TestALoneReplicaOnANewDiskStaysInDoubtWhileStorageIsOut`.
