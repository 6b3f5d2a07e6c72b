# A repeated request covered what had come since

**How it showed.** An `ack` of a warning was sent again with its `request_id`, after the alarm had gone to `action`. That then counted as seen, and the log hid the entry. A repeated `rules apply` undid another operator's later rules. A model tester of the clients found it, on real processes.

**Cause.** A repeat was carried out afresh, and only dropped from view.

**Fix.** A repeat acts on the alarm as it was at the first try. Repeated rules are confirmed again if they are still in force, and get 409 if not.

**Cost.** A `request_id` cannot be used again for other rules.

**Tests.** `TestARepeatedAcknowledgementCoversNothingThatCameAfterItsFirstTry`, `TestRulesThatAreSentAgainUndoNoLaterOnes`.

**Another model tester** saw by reading that a repeated `retire` likewise undid a later `enroll`. That gets 409 too: `TestARetirementThatIsSentAgainUndoesNoLaterEnrolment`.

**Limit.** A replica that has not heard of the first try cannot know a repeat. `shown` covers that, and the console and `levee alarms ack` send it.
