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

- **Tried:** an alarm for any past that is blank and older than `seal_after`. It told of the loss. It also said that history was lost in all five subregions of a network that was first started late, and in one that was added during a stop. It was undone.
- **No rule on these inputs can do better.** One network ran for eight minutes and lost every disk, and another first started at that moment. Given the same random numbers, their processes exchanged the same 2,767 messages in the next two minutes, byte for byte. The sensors were the test's own. A real one's report does not say how long it has run either.
- **One shard's loss does alarm** if the next has its disks: `TestAWholeShardsLostHistoryRaisesAnAlarmIfAnotherShardHasItsOwn`.

**Restarts** began the wait anew, since nothing stored said when sealing last got on. The oldest report's age will not do: a backlog that drains keeps it old for days. Nor will a date, since a network that was stopped for a day would alarm at its start. The process now stores for how long it has watched the stall, every five minutes. Nodes that only hear no sensor excuse no stall either, as for the `clock` alarm. See `TestRestartsOfEveryReplicaHideNoStalledSealing` and `TestAStoppedNetworksSealingHasNotStalled`.

**A wide outage** held back the `clock` alarm for a day. P98 has no such exception, so it now holds only while the network is younger than its retention. Only sealing waits then, and P98 gives that a day. In an older network, a wide outage of two minutes pages a second time. `TestAWideOutageHoldsBackNoAlarmForReadingsThatCannotExpire` replaces a test that demanded the exception, and `TestAWideOutageIsNoFaultOfClocksOrDisks` is unchanged.

**With most nodes out** there was still no `clock` alarm, as a model that tested the fixes found on real processes. It waited for the process to be settled, which one that lacks most of its nodes never is. The test's process always was. Such a process now tells, even with no way to check its clock, unless a replica says that it reaches half of the nodes. The cost is that a site which is cut off from everything for a minute raises the alarm too, since it cannot know that its twin is at work. Where the readings still come round the outage, the alarm waits 10 minutes for the nodes to confirm the settings, as before. See `TestReadingsThatCannotExpireAlarmWithMostNodesOut` and `TestAnIsolatedProcessLeavesExpiryToAReplicaThatHasTheNodes`.

**One cut-off replica** then said that disks would fill, while its twin expired readings as usual. A model that checked its record of requests found that with a cut of 80 s. Such a process hears just what it would if its twin and all storage had died, when the alarm is due, so no rule can tell the two apart. One that hears no replica now waits until two minutes have passed since the last reports, and says only what it knows: that it keeps readings itself, and may be the one that is cut off. A longer cut still raises that alarm. See `TestAProcessThatMayBeCutOffDoesNotSpeakForItsReplica` and `TestKnownIssueALongCutOfOneReplicaRaisesAClockAlarm`.

**Tests.** `TestSealingThatHasStalledForADayAlarmsBesideAnOutageToo`, `TestStalledSealingIsNotExcusedForGood`, `TestNoOutageExcusesALackOfAgreementForGood`.
