# A cheat's subregion was "catching up" for good, and did not say why

**How it showed.** In the demo, both control processes were out for 36 s. The node that plays `hide` then stayed `unavailable` for the 12 minutes watched, with "more in its log than the audit has read". The manual said that it becomes `suspect`.

**Cause.** What a primary logs while no control process listens is on no backup. This one refuses to send those batches, so the label is right: nobody can say what they hold. The reason and the manual were not.

**Fix.** While an alarm names a primary that is behind with its log, the part and the status say so, and say to replace it. To call the part `suspect` would have needed a second way to earn that label with a log unread.

**Test.** `TestACheatsBacklogAfterAPauseOfAllReplicas`.
