# C2: in an outage, one node's wrong clock stopped every query and a flood's alarm

**How it showed.** The one node left connected was an hour slow. Both replicas called their own right clocks fast and refused every query until the repair. A flood whose readings were carried to that node raised no alarm.

**Cause.** Whoever answered was a quorum, even one node. The process's date followed that node, and carried readings then seemed an hour early and were dropped.

**Fix.** The storage nodes' votes alone cannot tell this from a machine that [wakes](c01-suspended-control.md) in an outage. Two more witnesses can. Control processes now compare clocks with each sign of life, by an echo that measures the
round trip. And without a majority of the nodes, the sensors that are heard have a say, however small a part of the roster they are. A node that is seen to fall behind by more than the process's clock has advanced is at fault itself.

A few nodes can no longer put the date before what is being reported. A replica whose clock is wrong takes its date from a peer that is in step, or from the reports, so it goes on taking and passing on carried readings.

**Cost.** The sign of life between control processes has five more fields, so old and new ones cannot talk. A process keeps the newest report's time for each sensor.
With one replica and one node, queries are refused while that node's clock drifts away through its first 15 s, and for as long as it is wrong and no sensor is heard, unless it was seen to step back.

**Tests.** `TestOneWrongClockInAnOutageStopsNeitherAnswersNorAFloodsAlarm`, and the search in [C1](c01-suspended-control.md).

**What failed.** The search broke the first version twice. A node whose clock kept moving voided the reports that spoke against it, again and again, so reports now count for 3 s against a drift.
But that let a clock that gains 0.5 s a second pass at 4 s, so a small drift ahead still voids them.

**An independent try** read the search and its three allowances. Each needs all nodes but one to be out, and then no part can be `complete`. The search has no clock that goes wrong again and again, and those broke the rule twice for a lone replica in an outage:

- Its own clock jumped every second. Reading and judging waited for a verdict after each jump, so a flood had no alarm. They now wait 10 s at most. `TestAClockThatKeepsJumpingInAnOutageHoldsNoAlarmBack`.
- One of two nodes kept leaping ahead and back. Each leap voided the sensors' word, and half of the queries were refused. A node that does so alone is now passed over. `TestANodeWhoseClockKeepsLeapingStopsNoAnswersInAnOutage`.

- Its own clock stood still while it ran. All its timers came from that clock, so it judged nothing. `clock.KeepGoing` now moves the readings on at half the monotonic clock's pace. A first version waited 4 s. In campaign seed 733 old opinions then bore the same time as fresh ones, and a window that was 3.5 s old was `complete`.
  This covers a clock that crawls or loops too. The rule then sees a slow clock, and the operator gets its alarm. At the full pace the fault would stay hidden until the clock ran again.
  Its cost is a lock around each reading. `TestAProcessWhoseClockStandsStillJudges`, `TestAControlProcessWhoseClockStandsStillWorksOnAndFindsOut`, `TestTheOnlyReplicaRaisesAFloodsAlarmWhileItsClockStandsStill`.

**No fix is possible** for a lone replica with one node and no sensor heard, when that node's clock leaps ahead. In one history the node's clock steps an hour ahead.
In the other both machines are suspended for an hour, as on one host, and the node's clock is put right as it wakes. Each history ends with one wrong clock, and no node is captured.
Every clock, monotonic ones included, reads the same in both, no session lapses, and the replies are the same. In the first the replica should answer, and in the second it must refuse.
Only `unavailable` answers and changes are lost. `TestKnownIssueALoneReplicaIsOutvotedByTheOneNodeLeftIfNoSensorIsHeard`.

**The webhook** was then signed by that node's time, an hour ahead, until the receiver rejected it. While nothing but one node's leap speaks against a clock, that clock now signs first and the node's second. If the machines did sleep, an event takes one more try.
`TestOnlyALeapThatNothingSecondsOutvotesAClockByOne` and `TestAGuessThatIsInDoubtSignsOnlyWhatTheMachinesClockCouldNotDeliver`.
