# After all clocks ran fast, later alarms showed that future date

Events replay by date, so each is dated after the last of its kind. One from a fast clock passed its date on, until that time had come.

| Option | Why not |
|---|---|
| Order by a plain counter | Two replicas that are cut apart count at different speeds, so an old end can follow a new flood. A replica with an empty log counts from 1 |
| Keep the order, and show a second date | An outage that is open now would overlap the closed alarms that are still dated ahead, and be grouped with them under their id |

Neither was built. Instead a `Redate` event lists the dates that are ahead, and replay moves those to just after its own, in their order. Acknowledgements follow, and ids stay.
It is written once most of storage vouches for the clock and the subregion's sensors have reported lately by it, so a slow clock cannot move true dates.

An alarm of the fast time then shows when the clocks were put right, which is the latest that it can have been. A subregion whose sensors are not heard keeps its wrong dates until they are.

**Tests.** `TestAlarmsHaveTrueDatesAfterOneThatFastServersRecorded`, `TestARedatedAlarmKeepsItsIDAndItsAnswer`.
