# In a wide outage some alarms wait for the repair

Open. A model that read the README found it among the limits, with no test.

**How it shows.** With five storage nodes in a row cut off, four fifths of the middle subregion's sensors drown, or its water meets a rule under the alarm limit. Five minutes later there is no alarm. Without the outage there is.
With 15 sensors in 500 m, none of 26 alarming readings had crossed four subregions after ten minutes.

**Cause.** Only the bands of alarming readings are carried along the levee, and only where the chain of sensors is whole.

**Tried.** Carrying is the partial fix. Nothing further was tried.

**Tests.** `TestKnownIssueInAWideOutageSomeAlarmsWaitForTheRepair`, `TestKnownIssueAlarmingReadingsStayInAnOutageWhereSensorsAreFew`.
