# After a lost control site, a shard that growth had added had no process

Found by a model that read the runbook, and then shown on real processes.

**How it showed.** The network had grown from one shard to two since its backup. After the runbook's steps, two of four control processes ran, and half of the levee was `unavailable`.

**Cause.** The runbook and `levee restore --authority-only` asked for a storage node's revisions only after a move or rekey. So the new shares were made under the backup's plan.

**Fix.** Both now always ask for them, and end with `levee hosts apply`, which starts whatever the shares lack. Either step alone brought all four back. No machine can do this by itself, since the keys come from the root.

**Cost.** One more step.

**Test.** `TestAfterALostControlSiteAShardThatWasAddedSinceTheBackupRunsAgain`.
