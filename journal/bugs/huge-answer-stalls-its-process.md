# An answer of nearly a million gaps stalls its process

**How it showed.** While a process built an answer of about 960,000 gaps, its `/healthz` hung for 0.4 to 1.0 s, in 7 of 16 queries. With one replica, another shard twice called its healthy parts `unavailable` meanwhile. A model that tested [the fix for such answers](gaps-from-another-shard.md) found it. Before that fix the query was refused.

**Cause.** Inferred, not profiled. A stall has 17,000 to 52,000 page faults, which fits one copy of over 100 MB while the collector waits to stop the world: `query/answer.go` appends all gaps to one slice, and `packList` grows its whole list at once.

**Open.** No fix was tried. Copying a few megabytes at a time is the one to try. The fix that made it reachable stays, since a refusal for good was worse.

**Test.** None. It shows only as a time, on real processes.
