# A power cut could take any of the readings that waited in flash

**Found** by a model that read the code.

**Seen.** The file that stands for the sensors' flash was never synced.

**Cause.** It was left to the kernel, which may keep writes for half a minute, and a new file's name for as long.

**Fix.** A write has the file synced a second later, off the sensors' goroutine. Its name is synced when it is opened.

**Not taken.** A sync for each write, which would hold up every sensor of the process 2,600 times a second at full size.

**Cost.** One sync a second for each sensors process. Readings of the last second can still go, and are then gaps.

**Test.** `TestAPowerCutTakesOnlyTheLastSecondsReadings`.
