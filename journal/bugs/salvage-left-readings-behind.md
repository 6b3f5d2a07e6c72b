# A restore left readings behind, and said that all was well

**How it showed.** On real processes, by the runbook, each with status 0:

- Four bad bytes in a store's log left `levee salvage` with 32 of its 152 batches. A store with no log gave none, and one with no manifest was passed over.
- A second `levee import` with the same CSV file replaced the first one's rows.
- The sensors started from an empty directory, so the 30 s of readings in their flash never came.

**Cause.** Pebble takes a bad record for the end of its log. That will do for a running node, whose other copies refill it, but a survivor may be the last copy. The CSV file was written anew each time. The runbook was older than the flash.

**Fix.** `salvage` makes the checks of a start, looks for numbered writes behind the end of the log, and exits with 3. A log that has only lost its end still passes. `import` adds to the CSV file. `restore` and the runbook say to bring the flash along.

**Tests.** `TestNoHarmHidesWritesFromAReaderUnnoticed`, `TestSalvageSaysThatAStoreHasLostAFile` and `TestImportsThatShareACSVFileKeepEachOthersRows`.
