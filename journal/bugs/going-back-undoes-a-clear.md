# Going back to 0.5.0 undoes the clear of a long flood

A model that tried to break the fixes found it, on real processes.

**How it shows.** A danger with over 32 waiting asks is cleared. After going back in place it is open and unacknowledged, and old events are posted again. By the code, an acknowledgement is undone too.

**Cause.** To [keep actions small](long-flood-hung-the-alarms.md), one covers the older reminders by `AndReminders`, which 0.5.0 ignores.

**Fix.** The action that crosses to another shard stays small. The process that records it first records acknowledgements of the reminders that it covers, by time and cause alone. They have the same action, so 0.5.0 shows them as one, and this release passes over them.

**What failed.** One list in the action's own record had to fit in a batch, and ended at about 1,000 reminders. An empty list, which 0.5.0 takes for all earlier asks, would cover what nobody was shown.

**Tests.** `TestTheClearOfALongFloodHoldsAfterGoingBack`, `TestListingRemindersCoversNoLaterOne`.
