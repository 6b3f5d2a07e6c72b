# A boil on the border of a stretch with its own limit raised no alarm

**How it showed.** A rule with `within` had a limit of 80 kPa, and of 95 in the next subregion. A boil of 90 kPa lay across that border, with 12 high readings on the near side and 45 on the far one. No alarm opened. A model tester of the alarms found it, on real processes.

**Cause.** A length across a border was left to the side with more of its high readings, whatever rules that side had. A standing alarm could close for the same reason.

**Fix.** It is left only to a side whose rule is sure to be met by it, and is as grave. Otherwise it counts here too, if half of the rule's count is on this side. That is the least with which a length could count before.

**Cost.** Where two neighbours' rules differ, a boil on their border can put both in its alarm. That includes default rules, if the two have different numbers of sensors.

**Test.** `TestALengthIsLeftOnlyToANeighbourThatWouldRaiseIt`.
