# A flood waited for a starting process to catch up

**How it showed.** Model testers suspected two bugs by reading, and tests confirmed both. A lone replica that started behind a backlog on narrow links raised no alarm for a present flood until half its subregions had been read.
And a process that did judge before it had caught up, as one with an unchecked clock does, posted nothing.

**Cause.** Both the judging and the webhook waited for the whole process to be ready.

**Fix.** From 15 s after its start, a process judges every subregion's present, and the past of each that it has read. Nothing ends meanwhile.
The webhook tells the open dangers of the subregions where this start has recorded something. Other alarms wait, since their closing may be unread.

With a wrong clock it first needs fresh reports, since until then its date moves through the backlog.

Rules within the alarm limits, whose readings no sensor carries, were suspected of waiting still. They do not, since the primary is asked for a new chain: `TestARuleWithinTheAlarmLimitsDoesNotWaitForTheBacklogAfterAStart`.

**Cost.** A process on an empty disk that has not yet read a standing alarm's records can ask about that flood once more.

**Tests.** `TestAPresentFloodDoesNotWaitForTheBacklogAfterAStart`, `TestADangerIsToldBeforeTheProcessHasCaughtUpAndOtherAlarmsAfterwards`.
`TestADangerFollowsTheWaterEvenWhileTheViewIsUnclear` required silence at any time before catching up, and now requires it just after a start.

## No client could list that flood

**Found** by a model that read this file against the routes.

**Cause.** Every route that reads the ledger was refused until the process had caught up, and the gauges left out every danger level.

**Fix.** From 15 s after its first node has called, and unless a replica is ready, it lists alarms and takes acknowledgements, for other shards too. Its whole shard is in `unreachable`, which every client shows already.
Tokens are checked as on any route after a start: it must have been told the revisions, and an acknowledgement asks again. The gauges give a danger level that is above 0.

A model that tested the fix saw the console list the flood under "Is it in danger? Unknown", since that signal waited for a query. It now names any danger that is listed, as a step of `TestConsole` shows.

**Not chosen.** To serve `/v1/status` too would tell `levee upgrade`, and others' scripts, that the start is over. The console has a path of its own for that.
A clear still waits, since it would end causes that are unread.

**A flood that was long over.** A model that checked a record against the promises wiped two shards. The slower one served the opening of an old danger before it had read its end.
The other shard joined that to a later one of its own, paged "has spread", and listed it as open with no mark. A process now gives other shards nothing while a holder has records that it lacks, and its own lists are marked whichever subregions they name. `TestAProcessThatIsHalfwayThroughItsRecordsGivesThemToNoOtherShard`.
The first try refused operators too. A model that tested it had none of 141 lists served in a refill over 32 kbit/s, against all before. It also passed over holders that were down, so a pause of storage let the half-read log out.

**Open, with no fix tried.** If the records stall, on links of 48 kbit/s or in an outage, the process gives up waiting for them, and judges and pages by what it has. An old flood was then paged again, and was still open 45 s after the refill.
The script with a pause of 20 s still shows that. To wait for ever would let one captured holder keep a shard from starting. `TestKnownIssueAProcessWhoseRecordsStallCatchesUpWithoutThem`.

**Cost.** A process on an empty disk can show an old flood as open, in a marked list, until it has read its end.

**Tests.** `TestAFloodIsListedAndAcknowledgedWhileItsShardCatchesUp`, `TestAProcessThatIsCatchingUpLeavesTheListToAReplicaThatIsReady`, `TestAProcessThatIsCatchingUpRefusesATokenThatWasRevokedWhileItWasAway`.
