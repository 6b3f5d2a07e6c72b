# A rekey after a restore shut the survivors' readings out

**How it showed.** A model tester of the operator's tools followed the runbook: restore, repeat a rekey, start the surviving storage machines. The rekeyed node's readings from between the backup and the lost network's rekey never came back, though both its backups had them.

**Cause.** The rekey read the restored backups to their end, and accounted for them by number. The survivors took their numbers, so their batches under the old key were refused as a thief's.

**Fix.** In a restored network a backup's batches under an old key are taken, and pinned, until the lost network's readings have expired. That goes by the log's horizon, and by no clock.

**Not done.** Keeping the lost network's pins would not help with a rekey that only the restored one made. Accounting for each backup once more can be used up by the restored disk, before the survivor comes. A node's word that it is a survivor proves nothing.

**Cost.** For one `retention` after a restore, a backup that is captured after a rekey can pass on what the old key signs, as one that was captured before always could. No answer waits for those batches, they accuse nobody, and only reports with genuine tags count.

**Test.** `TestASurvivorBringsItsBatchesThoughItsNamesakeIsAccountedFor`.
