# An import brings no bands

**Found by** a model that read the code.

**How it shows.** In a test of the control process, witnesses logged the digest of an alarming reading that never came. After a restore and an import of that node's disk, the slot is a gap with no band. The import neither counts it nor lists it in the CSV file. No label is wrong.

**Cause.** `Sift` takes only a report's own reading, and `salvage` copies no carried digest from a control disk.

**Open.** No fix was tried. Imports are sealed as segments, which hold only readings, so a band needs a new stored form that 0.5.0 could not read. The command says that it brings no bands, but not which.

**Test.** `TestKnownIssueAnImportLeavesOutTheBandOfAReadingThatWasOnlyWitnessed`.
