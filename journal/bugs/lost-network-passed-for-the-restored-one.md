# A lost network's store passed for the restored one's, and its added sensors' readings were dropped

**How it showed.** A restored control process opened a lost `data` folder, and could then have restored readings deleted. A survivor's readings of sensors that were added after the backup were passed over. After a restore by 0.3.0, a window could be `complete` without those.

**Cause.** A store did not say which era it was of. The restored plan has no place for such a sensor. And 0.3.0 kept no date of the backup.

**Fix.** Each store has a stamp, an import writes what it cannot take to a CSV file, and an undated backup counts as of any time until an operator dates it. See [the design](../salvage.md).

**Tests.** `TestAStoreOfAnotherEraIsRefused`, `TestAnImportLeavesTheReadingsOfAddedSensorsAndAccusesNobody`, `TestAfterAnEarlierReleasesRestoreNoWindowIsCompleteUntilTheBackupIsDated`.
