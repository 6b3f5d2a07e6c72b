# A store on a disk of its own could be neither rebuilt nor copied

**Found** by a model that tested storage nodes and control stores.

**Seen.** With a disk mounted at `data`, a damaged store kept its node down, a new replica stopped at each start, and `levee fault wipe` failed. With a link there, the link was deleted, and the store went to the system's disk.

**Cause.** Setting aside, replacing and wiping all renamed or removed the folder.

**Fix.** A store is its files. A mount point or link stays where it is, and holds whatever must be on that disk. Files are replaced under a mark, which makes them no store if the power fails meanwhile.

**Not taken.** Copying a damaged store to the system's disk, which is usually the smaller one.

**Then.** A model that tried to break the fix found that an upgrade's copy in a wiped store's folder passed for a damaged store. Every folder that is named after the store is now passed over. A model that read the code found that salvage did not look in that folder for stores that were set aside: see `TestSalvageFindsAStoreThatWasSetAsideOnItsOwnDisk`.

**Cost.** None.

**Test.** `TestAStoreStaysOnItsOwnDisk`, `TestAStoreThatWasHalfInstalledIsNone`.
