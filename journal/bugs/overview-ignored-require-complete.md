# The Go client's `Overview` ignored `RequireComplete`

**Found** by a model that tested the clients and connectors.

**Seen.** It returned an `unavailable` overview and no error.

**Cause.** It went through the function for lists, which knows of no requirement.

**Fix.** It returns `ErrNotComplete`, as `Query` and `Latest` do. The calls that return a raw reply give its status, 409.

**Cost.** None.

**Test.** `TestAStrandedReplicaGivesItsAnswerWith503`.
