# Readings behind a dead end node come long after an outage

**How it showed.** In two runs of [the full-size hurricane](../hurricane-full-size.md#the-stragglers), six readings had not come when the roll call ended, and seven alarming ones never surfaced.

**What can be shown.** Lateness. With an end node dead, about 2% of readings are no rows five minutes after an outage of three. In that run all had come after eight. The relays beside the one backup have little room for a backlog.

**What cannot.** A loss. Both runs' stores are gone, and real processes do not repeat by seed. The six fit this lateness. The seven were in a run in which no surviving sensor's reading was missing, so they probably drowned with their sensors before any node had them. Neither is proven.

**Two waits had no end.** Both are fixed, as [two others](backlog-from-next-door.md) were earlier. On a bench, each kept all 12 readings of an outage in flash for the half hour that it ran.

1. Readings from next door cannot ride with fresh ones, so their packs are marked as overdue, to pass relays that are always busy. That needed an answer from the sensor's own primary, so it never happened behind a dead one. Any node's answer now does. The three of the six that were named were such readings.
2. What a cut-off primary has noted rests while other packs get through, and each of those began the rest anew. If that primary had died, the resting readings were in no answer. They no longer rest once it seems dead.

In one simulated run of the hurricane's scenario, the first fix left 12 readings out six minutes after the last was taken, against 50. The very last came no sooner.

**Cost.** Such packs compete with resends behind a dead node.

**Open.** The lateness, since the relays have no more room. A sensor also cannot tell that a living primary has been wiped, so what that one had noted rests for up to six minutes after the sensor's other packs have gone.

**Tried for that:** no rest for what only the primary has noted. Of a wiped primary's 1,479 readings of a simulated outage of 8 minutes, the last then came within 3 minutes, and not 9.
But it delays readings that no node has, where no disk was lost. After 12 minutes' outage of 5 flooded subregions with two nodes dead, 425 to 517 were still out 7 minutes after the repair, against 172 to 183. A minute later it was 74 to 127, against 9 to 14 (three seeds).
Dead nodes are the commoner fault, and those readings drown with their sensors, so it was undone. To tell the two apart, a note would have to name the primary's disk, which is a change of the radio protocol.

**Tests.** `TestABacklogBehindADeadEndNodeIsNotStarved`, `TestKnownIssueWhatAWipedPrimaryHadNotedRestsAfterAnOutage` and `TestKnownIssueABacklogBehindADeadEndNodeIsLateLongAfterAnOutage`.

**With no outage.** A case on real processes kills the first node of `storm` with 5 subregions at 35 s, and allows a tenth of its readings of 100 to 280 s to be out at 340 s. On a busy machine it failed 4 of 8 runs of later commits (7 to 15% out, 10.0% on average), and 1 of 5 of 0.5.0 (4 to 12%, 7.9%). In 16 simulated seeds, 0.5.0 has 4.9% out (2.9 to 10.0) and this release 4.6% (2.6 to 8.7), with or without the two fixes above.

That is no regression. Played side by side on four shared cores, 20 times each, 0.5.0 failed 6 runs and this release 5. They had 9.4% (5 to 17) and 9.2% (5 to 15) out. The case's tenth lies in the middle of the spread, which comes from timing alone, since every run has the same seed.
Half of those runs were followed further. Of the readings that were out, 71% were under two minutes old, and on such a detour a sensor [gathers four readings](../../docs/protocol.md) before it sends them. Four minutes later one reading was out, in one run of 0.5.0, and after seven minutes none.
