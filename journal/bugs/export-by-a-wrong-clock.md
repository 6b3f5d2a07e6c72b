# An export took its window from a clock that was known to be wrong

**Found** by a model that tested the clients and connectors.

**Seen.** Behind a proxy, with one replica 30 minutes slow, an export up to now ended 30 minutes early, and said `complete`.

**Cause.** It took `now` from the status, which is served on a wrong clock so that operators can see that.

**Fix.** It takes the time from an answer, which only a checked clock gives. The two other commands that read the status' time already allow for its verdict.

**Cost.** One small query for each new export.

**Test.** `TestAnExportGoesByTheNetworksTime`.
