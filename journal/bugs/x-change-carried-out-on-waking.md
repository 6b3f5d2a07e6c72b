# A replica that woke carried out a change that had been overtaken

**How it showed.** A replica was stopped within 8 ms of reading a `rules apply`. The client went on at the twin, and later rules were confirmed. On waking, the first replica put the old rules back. A revoked token came back likewise. A model tester of the clients found it, on real processes, in 4 tries of 48.

**Cause.** Orders and alarms' actions are dropped if another came while they waited. Revisions had no such check, and were dated afresh.

**Fix.** One that has waited over a second gets 409 if rules have been applied meanwhile, or its token has had the opposite change.

**Cost.** Such a request must be given again.

**Test.** `TestAChangeThatWaitedUndoesNoneThatCameMeanwhile`.
