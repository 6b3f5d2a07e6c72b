# Outages held back the `disk` and `clock` alarms for good

**Found by** the drills with seed 61553, the hurricane, and a model that read the code.

| How it showed | Cause | Fix |
|---|---|---|
| Stalled sealing had no alarm beside a dead node | Any outage nearby excused it | The excuse ends once the stall has lasted a day. At first it was a day on top of that, which broke P98 |
| Nor beside a node that was often out for a moment | Each outage began the wait anew | It only pauses the wait |
| Nor while another chain of the log was deleted | Any deletion was progress | Only one in the chain of the oldest report is |
| In a shard of three, one dead node excused the lack of an agreed time | It was a third of the nodes | That takes two, and lasts a day |

**Cost.** An outage of a day now also raises a `disk` alarm. That is true: nothing is sealed beside a dead node, as [the hurricane](../hurricane.md) measured, and this fix does not change it.

**Still open.** History that is lost with its list, in every subregion in view, raises no alarm. No disk then tells it from a network that was first started late, which must raise none. `TestKnownIssueHistoryThatIsLostEverywhereWithItsListsRaisesNoAlarm` shows it.

Two breaches of P98 are open too:

- A restart of the control process begins the wait anew, since nothing stored says when sealing last got on. The oldest report's age will not do: a backlog that drains keeps it old for days. See `TestKnownIssueRestartsOfEveryReplicaHideStalledSealing`.
- A wide outage holds back the `clock` alarm for a day. Without that, each such outage of ten minutes pages a second time, which `TestAWideOutageIsNoFaultOfClocksOrDisks` forbids. See `TestKnownIssueDataThatIsKeptInAWideOutageHasNoClockAlarmForADay`.

**Tests.** `TestSealingThatHasStalledForADayAlarmsBesideAnOutageToo`, `TestStalledSealingIsNotExcusedForGood`, `TestNoOutageExcusesALackOfAgreementForGood`.
