# L13: a backup lacked confirmed revocations and rules

**How it showed.** With control 0 cut off from the network but not from the operator, `levee backup` exited with 0. After a restore, a revoked token worked and the rules were the old ones.

**Cause.** The store came from the replica that was sure of its subregions. The revisions came from whichever replica answered first, and a cut-off one answers.

**Fix.** The replica that sends a store now sends its revisions in the same archive, read after the store was copied. It first exchanges them with the other control processes.
It calls a subregion unsure while that node's revisions or records are not level with its own. If two control processes do not answer, a change may be confirmed on just their disks, so every subregion is unsure.

**Cost.** The archive of `GET /v1/backup` has one more file. A backup exits with 3, where it gave 0, while two control processes are out.

**Tests.** `TestABackupHasTheRevisionsOfTheReplicaThatSentItsStore`.

**Other tries, and what is left.** Asking each replica for its revisions from the command was considered and not built: the replica that sent the store could die in between.
