# Carried bands were shown before they were synced

**Found by** a model that audited the journal.

**How it showed.** A power cut of every replica within milliseconds turned shown bands back into silent gaps.

**Cause.** [That was chosen](w18-carried-digests-missed.md), so that a frozen disk could not hide a flood.

**Fix.** A load is shown once it is synced, or after half a second.

**A frozen disk.** If every disk froze for longer and then lost power, the bands were silent gaps until their readings came. To wait longer would hide the flood.
So each storage node now keeps in memory the last 16,384 digests that it has passed on. A control process that has started asks for those that may be newer than its disk, and gets 32 a second, the newest first.
A band is lost only if the nodes at which it came out have restarted too. They do not sync it, since they cannot tell it from junk.

**Cost.** A carried digest is later by one sync. A node needs up to 0.7 MB more, and about 450 B/s of its link for each process to which it repeats. A 0.5.0 node passes over the request.

**Tests.** `TestACarriedBandIsShownOnlyOnceItIsSyncedOrTheDiskIsLate`, `TestAStorageNodeRepeatsTheCarriedBandsThatFrozenDisksHaveLost` and `TestRecalledDigestsAreRepeatedSlowlyAndNewestFirst`.
