# In a wide outage some alarms wait for the repair

Partly fixed. A model that read the README found it among the limits, with no test.

**How it shows.** With five storage nodes in a row cut off, four fifths of the middle subregion's sensors drown, or its water meets a rule under the alarm limit. Five minutes later there is no alarm. Without the outage there is.
With 15 sensors in 500 m, none of 26 alarming readings had crossed four subregions after ten minutes.

**Cause.** Only the bands of alarming readings are carried along the levee, and only where the chain of sensors is whole.

**Tried.** Carrying is the partial fix. Drowned sensors and readings within the alarm limits put nothing on a train, so no judging at the control center can find them. To carry those too was not tried.

**Tests.** `TestKnownIssueInAWideOutageSomeAlarmsWaitForTheRepair`, `TestKnownIssueAlarmingReadingsStayInAnOutageWhereSensorsAreFew`.

## A second boil

**How it showed.** Carried readings have no place, so the first ask was about the whole subregion and covered them all. A second boil asked only if it read far higher, or tipped another rule.

**Fix.** Under a rule with `within`, an ask stops covering once such readings have grown by half in number, and by more than chance explains.

These are simulated outages of three nodes, with 100 sensors in 250 m, four speeds from 0 to 2 m/s and three seeds. The only rule was one about 50 m. Each boil was 30 m wide, and the second came eight minutes after the first.

| Version | Second boils that asked, of 12 | Needless asks in 12 lone boils | In 12 floods |
|---|--:|--:|--:|
| Before | 2 | 0 | 2 |
| With the odds that a placed flare needs | 8 | 0 | not run |
| With lower odds | 11 | 2 | 12 |
| The same, but not in a flood. It asked again after a lull of two minutes | 11 | 2 | 2 |
| The same, but held against all the time since the ask: **the fix** | 10 | 2 | 2 |

They asked 50 to 160 s after they began. Of the two that did not, one was among fixed sensors, whose carried readings keep their places, and one among slow ones. With the default rules, 9 of these 12 asked even before, since in so short a subregion two boils tip a graver rule.

**Cost.** A lone boil asked once more in one run of six, each of 14 minutes.

**Still open.** A second boil that adds under half, or lies in a flood, or has few sensors just then, is within what chance and crowded trains do to the number.

**Tests.** `TestASecondBoilAsksAmongCarriedReadings`, `TestKnownIssueASmallerSecondBoilIsLostAmongCarriedReadings`. Both went with that rule, when [cells](../cells.md) replaced it.
