# Readings behind a dead end node come long after an outage

**How it showed.** In two runs of [the full-size hurricane](../hurricane-full-size.md#the-stragglers), six readings had not come when the roll call ended, and seven alarming ones never surfaced.

**What can be shown.** Lateness. With an end node dead, about 2% of readings are no rows five minutes after an outage of three. In that run all had come after eight. The relays beside the one backup have little room for a backlog.

**What cannot.** A loss. Both runs' stores are gone, and real processes do not repeat by seed. The six fit this lateness. The seven were in a run in which no surviving sensor's reading was missing, so they probably drowned with their sensors before any node had them. Neither is proven.

**Open.** No new fix was tried. [Two causes of longer waits](backlog-from-next-door.md) were fixed earlier.

**Test.** `TestKnownIssueABacklogBehindADeadEndNodeIsLateLongAfterAnOutage`.
