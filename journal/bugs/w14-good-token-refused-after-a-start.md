# W14: a replica on an empty disk called a good token wrong

**How it showed.** A named token got 401 from a replica that had just started on an empty disk. Clients take that as final, and did not ask the other replica.

**Cause.** The token was judged before the process had learnt the revisions.

**Fix.** A token that the process has never heard of gets 503 until it has caught up after a start or a pause, and while it is cut off or hears only a few nodes. One that it knows to have been revoked still gets 401.
So does one that is unknown to another process which has caught up: a rekeyed process has never seen the first tokens, and must still refuse them for good.

**Cost.** A mistyped token also gets 503 if no such process can be reached.

**Test.** `TestATokenIsNotCalledWrongByAProcessThatMayNotKnowItYet`.
