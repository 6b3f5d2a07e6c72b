# A slow caller ended its stream for good

**Found by** a model that read the code.

**How it showed.** In a test, a Go program took 10 s over each of its first events. Its stream ended with "the stream is too large for this link", which is never retried.

**Cause.** The client took all lateness before the first label for the link's, including the time for which it had waited for its own caller.

**Fix.** That time is left out. A stream that its caller has let fall behind connects again, and resumes.

**Cost.** None.

**Test.** `TestACallerThatIsSlowForAWhileDoesNotEndItsStream`.
