# A flood waited for a starting process to catch up

**How it showed.** Model testers suspected two bugs by reading, and tests confirmed both. A lone replica that started behind a backlog on narrow links raised no alarm for a present flood until half its subregions had been read.
And a process that did judge before it had caught up, as one with an unchecked clock does, posted nothing.

**Cause.** Both the judging and the webhook waited for the whole process to be ready.

**Fix.** From 15 s after its start, a process judges every subregion's present, and the past of each that it has read. Nothing ends meanwhile.
The webhook tells the open dangers of the subregions where this start has recorded something. Other alarms wait, since their closing may be unread.

**Open, with no fix tried.** The process refuses requests until it has caught up, so only the webhook and its log show the alarm: `TestKnownIssueALoneReplicaThatIsCatchingUpListsNoFlood`. With a wrong clock it first needs fresh reports, since until then its date moves through the backlog.

Rules within the alarm limits, whose readings no sensor carries, were suspected of waiting still. They do not, since the primary is asked for a new chain: `TestARuleWithinTheAlarmLimitsDoesNotWaitForTheBacklogAfterAStart`.

**Cost.** A process on an empty disk that has not yet read a standing alarm's records can ask about that flood once more.

**Tests.** `TestAPresentFloodDoesNotWaitForTheBacklogAfterAStart`, `TestADangerIsToldBeforeTheProcessHasCaughtUpAndOtherAlarmsAfterwards`.
`TestADangerFollowsTheWaterEvenWhileTheViewIsUnclear` required silence at any time before catching up, and now requires it just after a start.
