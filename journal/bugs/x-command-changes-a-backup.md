# Listing a backup's machines spoilt the backup

**How it showed.** After `levee hosts --dir BACKUP/plan`, with the network running, `levee restore` said that `plan/revisions.json` was damaged. A model tester of the operator's tools found it, on real processes.

**Cause.** Since [an earlier fix](x-older-copy-lists-too-few-nodes.md) that command saves the revisions that it learns, and a backup's `plan` is a whole copy of the authority. Any command that signs could have done the same before.

**Fix.** No command opens the root in a backup. `levee hosts` lists the backup's own machines, and the others say why they refuse.

**Cost.** None.

**Test.** `TestNoCommandChangesThePlanInABackup`.
