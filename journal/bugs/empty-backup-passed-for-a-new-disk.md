# A backup with nothing in it passed for a new disk

**How it showed.** `TestGoingBackToTheCopiesVouchesForNothingSinceTheUpgrade` failed once in CI. After the restore, a query for a spare that the lost network had enrolled was `complete` with no rows. Forty more runs passed.

**Cause.** That run had upgraded 4 s after the network began, and its control store had no batch yet. A restored process knew the backup's store from a new disk only by its contents. So nothing dated the backup, and a restore with no date counted as one that had lost no time.

**A half fix.** A store noted its era at its first start. That left out the backups of earlier releases, and restored stores that were wiped before their first start.

**Fix.** A restore that no record dates has lost all the time before it, so a missing record can only take `complete` away. And a store is marked as new before it is claimed: any other is the backup's, whatever it holds. That also withdraws the retirements and acknowledgements that a captured node kept of the lost network.

**Tests.** `TestABackupFromBeforeTheFirstReadingVouchesForNothingSince`, `TestANodeThatKeptALostDiskBringsNoActionToAnEarlierReleasesEmptyBackup`.
