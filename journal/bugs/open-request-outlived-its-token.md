# A revoked token got a later backup, and a rotated one the webhook's key

**Who found it.** A model that tested the product's guards found the backup, and a model that reviewed the design the key. Both ran it on real processes.

**How it showed.** A token sent all of a request for a backup but the last byte, and was revoked. The last byte then got the whole store, with notes that were written after the revocation. A replica that was cut off during a rotation gave the old token the webhook's key, which cannot be replaced.

**Cause.** A token was checked when the headers came, and again only where a handler thought of it. Backups, imports and some long answers did not. The key was treated like any other read.

**Fix.**

- The check is now where every handler must pass: after each read of a body, before each piece of a reply to a read, and before a call is passed to a shard. If the process has been paused meanwhile, it first asks the others, as it does for a new request.
- An import needs another process's word, like every other change.
- The key needs every other control process to tell its revisions. If one does not, a replica of its shard must hear from all of that shard's storage nodes. One other process's word, which is enough for a change, would not do: both may be on the same side of a cut.

A last, cut-off site still answers queries and can still be backed up.

**A first try** let a process of another shard stand in for its silent replica. But that replica can confirm a rotation with one of its own nodes, while the two are cut off from the rest. **A second** gave out the key only in the silent process's own shard, so that the loss of a control site, which has a process of every shard, stopped it everywhere. Now the silent process's replica is asked to poll their nodes: `TestASilentProcessesStorageNodesMustAnswerBeforeTheKeyIsGiven`.

**Cost.** With a control process and a storage node of its shard both out, the key cannot be fetched. A body that sends nothing for a minute is given up.

**Tests.** `TestNoBodyIsTakenFromATokenThatWasRevokedWhileItCame`, which goes through the table of routes, `TestABackupBreaksOffWhenItsTokenIsRevoked` and `TestAProcessThatMayHaveMissedARevocationGivesOutNoKey`.
