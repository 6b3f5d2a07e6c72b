# Going back to 0.5.0 undoes the clear of a long flood

**Open.** A model that tried to break the fixes found it, on real processes.

**How it shows.** A danger with over 32 waiting asks is cleared. After going back in place it is open and unacknowledged, and old events are posted again. By the code, an acknowledgement is undone too.

**Cause.** To [keep actions small](long-flood-hung-the-alarms.md), one covers the older reminders by `AndReminders`, which 0.5.0 ignores.

**Why it stays.** To list every reminder would bring back actions that are too large to send. An empty list, which 0.5.0 takes for all earlier asks, would cover what nobody was shown. Neither was tried. Clear the alarm again after going back.

**Test.** `TestKnownIssueGoingBackUndoesTheClearOfALongFlood`.
