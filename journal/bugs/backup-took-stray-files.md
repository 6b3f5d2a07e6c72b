# A backup took any stray file

Found by a model that read the code.

**How it showed.** A file that somebody had left in the network's directory went into every backup, and every restored network.

**Cause.** A backup copied all but a list of exceptions. An upgrade's copy went by file endings, and a restore had exceptions of its own.

**Fix.** One table, in `internal/ops/deploy/stored.go`, lists all that a network keeps, and what copies do with each. All three go by it.

**Cost.** A file that is not in the table is in no backup. So tests on real processes end by checking that the table has all that they wrote.

**Test.** `TestNoCopyTakesAStrayFile`.
