# After a slow boot, a primary never took its readings from a neighbour's log

**How it showed.** Campaign seed 9510085 found it. Three storage nodes were out, and a neighbour logged their sensors' reports. Then every server started 100 days slow, for 13 s. The primary never logged those reports itself.

**Cause.** A control process with an old disk had nothing to hold against the servers' shared time, and told it to storage. By both clocks the reports were then over an hour ahead, so the primary passed over them, and marked that log as read.

**Fix.** A control process tells storage the time only once [a fresh report has fitted its clock](x-campaign-windows.md).

**Cost.** Until then, a node that has just started puts no bound on reports' dates, as when no control clock is in step.

**Test.** `TestStorageIsToldOnlyATimeThatAFreshReportFits`.
