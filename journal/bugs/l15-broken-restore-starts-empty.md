# L15: a restore that was killed could be started, with no readings

**How it showed.** A restore for many machines was killed. Its shares started as a healthy, empty network, and the command refused to be given again.

**Cause.** Each share's manifest was written before the stores.

**Fix.** No share gets its manifest until every store is durable. The directory has a mark from the restore's first step to its last, and nothing opens a marked one.
The same command clears a marked directory and begins again, unless one of its shares has run there.

**Cost.** One more sync of the file system.

**Tests.** `TestARestoreThatBreaksOffCannotBeStartedAndCanBeGivenAgain`.
