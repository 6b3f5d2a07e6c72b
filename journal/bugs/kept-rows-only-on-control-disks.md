# A kept answer's rows are lost with every control disk

Open. A model that read the README found it among the limits, with no test.

**How it shows.** A process that reads only storage gets a kept answer's signed summary, and none of its rows. Those since the last backup are gone once every control disk is.

**Cause.** The rows are only on control disks. [Copying them to storage was rejected](../kept-answers.md).

**Tried.** The office log is the only way to storage that 0.5.0 can carry on. Records of the sizes of packed answers were put in one such log, in the simulator, on three subregions with `storm-cellular` links. A note followed at once:

| Records before it | The note was confirmed after |
|---|---|
| One of 500 B, as now | 0.2 s |
| One of 108 KB, which is 32,000 readings | 4.3 s |
| 20 of 500 B | 1.0 s |
| 20 of 9 KB | 7.5 s |
| 20 of 108 KB | Not within 3 minutes |

So in a flood the rows would hold up the acknowledgements that they belong to, and every start would read them again. A fix needs a new kind of paced log on the storage nodes, which has not been built.

**Test.** `TestKnownIssueAKeptAnswersRowsDoNotComeBackFromStorage`.
