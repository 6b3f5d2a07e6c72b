# A kept answer's rows are lost with every control disk

Open. A model that read the README found it among the limits, with no test.

**How it shows.** A process that reads only storage gets a kept answer's signed summary, and none of its rows. Those since the last backup are gone once every control disk is.

**Cause.** The rows are only on control disks. [Copying them to storage was rejected](../kept-answers.md), and not tried since.

**Test.** `TestKnownIssueAKeptAnswersRowsDoNotComeBackFromStorage`.
