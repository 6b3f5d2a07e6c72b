# A power cut could take any of the readings that waited in flash

**Found** by a model that read the code.

**Seen.** The file that stands for the sensors' flash was never synced.

**Cause.** It was left to the kernel, which may keep writes for half a minute, and a new file's name for as long.

**Fix.** A write has the file synced a second later, off the sensors' goroutine. Its name is synced when it is opened.

**Tried.** At full size a process writes 2,600 times a second. With a sync for each write it managed 885, on a busy virtual disk, so its sensors would fall behind for good.
Syncs back to back kept up, at 711 a second and 26 ms at worst. They only shorten the moment, for readings that nobody has confirmed, and were not kept: storage nodes on that disk need its syncs for their receipts.

**Cost.** One sync a second for each sensors process. Readings of the last second can still go, and are then gaps.

**Tests.** `TestAPowerCutTakesOnlyTheLastSecondsReadings`, and `TestKnownIssueAPowerCutTakesTheLastSecondsReadings` for what is left.
