# Carried bands were shown before they were synced

**Found by** a model that audited the journal.

**How it showed.** A power cut of every replica within milliseconds turned shown bands back into silent gaps.

**Cause.** [That was chosen](w18-carried-digests-missed.md), so that a frozen disk could not hide a flood.

**Fix.** A load is shown once it is synced, or after half a second.

**What is left.** If every disk freezes for longer and then loses power, the bands are silent gaps until their readings come. To wait longer would hide the flood.

**Cost.** A carried digest is later by one sync.

**Tests.** `TestACarriedBandIsShownOnlyOnceItIsSyncedOrTheDiskIsLate` and `TestKnownIssueACarriedBandIsLostIfEveryDiskFreezesAndThenLosesPower`.
