# A backup with nothing in it passed for a new disk

**How it showed.** `TestGoingBackToTheCopiesVouchesForNothingSinceTheUpgrade` failed once in CI. After the restore, a query for a spare that the lost network had enrolled was `complete` with no rows. Forty more runs passed.

**Cause.** That run had upgraded 4 s after the network began, and its control store had no batch yet. A restored process knew the backup's store from a new disk only by its contents. So nothing dated the backup, and no time counted as lost.

**Fix.** A store notes its era at its first start, also in a network that has never been restored. One that has an earlier era is the backup's.

**What stays.** An earlier release's backup from before its first batch has no such note.

**Test.** `TestABackupFromBeforeTheFirstReadingVouchesForNothingSince`.
