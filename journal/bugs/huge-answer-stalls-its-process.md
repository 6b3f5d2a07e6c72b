# An answer of nearly a million gaps stalls its process

**How it showed.** While a process built an answer of about 960,000 gaps, its `/healthz` hung for 0.4 to 1.0 s, in 7 of 16 queries. With one replica, another shard twice called its healthy parts `unavailable` meanwhile. A model that tested [the fix for such answers](gaps-from-another-shard.md) found it. Before that fix the query was refused.

**Cause.** Inferred, not profiled. A stall has 17,000 to 52,000 page faults, which fits one copy of over 100 MB while the collector waits to stop the world: `query/answer.go` appends all gaps to one slice, and `packList` grows its whole list at once.

**Fix.** Package `piecewise` grows and joins an answer's lists a megabyte at a time, and lets the scheduler in between. A long answer's gaps get their room at once, as its rows did, and fresh room is no longer cleared.

That model's case, on four cores, counts the times that `/healthz` took over 0.4 s:

| | Queries | Stalls | Answers with `unavailable` parts |
|---|--:|--:|--:|
| Before | 17 | 6 | 2 |
| After | 19 | 0 | 0 |
| After, asked of the other shard | 11 | 0 | 0 |

**Test.** `TestALongCopyPausesAfterEachPiece`. The stall itself shows only as a time, on real processes.
