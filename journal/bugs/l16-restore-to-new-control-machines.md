# L16: a restore onto new control machines was empty

**How it showed.** After a restore, `levee hosts apply` replaced both lost control machines and exited with 0. Every node was up, and no reading was there.

**Cause.** A control process whose machine is silent starts empty, and copies from storage. Just after a restore it is storage that is empty, and the only copies are in the restored shares.

**Fix.** Such a process is given its shard's store from a restored share that is not running. So is a share that is made again with `levee init --host`, which had the same fault.
If there is no such store and no replica of the shard answers, a restored network refuses the move without `--force`.

**Cost.** A network that was restored long ago, whose restored shares have been deleted, needs `--force` to replace all of a shard's control machines at once.

**Tests.** `TestARestoreOntoNewControlMachinesHasItsReadings`, `TestAShareThatIsMadeAgainAfterARestoreHasItsStore`.

**A model tester of the operator's tools** found that the first fix did not outlast one `levee hosts apply`. It took a share's lock file to mean that the share had run, and that command locks every share to bring it up to date.
`levee init --host` then made empty shares, with status 0. Whether a share has run no longer matters, since an old store is as safe as any old disk. The second test has that case.

**Another such tester** found that a restored share excused a silent control machine for ever, though it has nothing that was kept since the backup. The machines were replaced with status 0, and those answers stayed summaries.
The share still lets the process move, since it may never have run. But the old machine is removed only once the new process, or a replica, has every kept answer that storage names. Otherwise the command exits with 3, and takes them over when that machine is back.
The first try still passed: once the move was made, every process answered, so an answer that none had counted as had. That also held after an interrupted move. Now it does not count, so a network with an answer that is lost for good needs `--force`.
To ask for `--force` every time would have broken the restore onto new control machines. `TestARestoredShareStandsInForNoAnswerThatWasKeptSince`.
