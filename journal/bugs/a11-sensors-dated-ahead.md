# A11: sensors that dated a report ahead made a live flood late

**How it showed.** A third of a subregion's sensors each dated one claim ahead. A flood then raised only a `late` alarm, which closed when it was acknowledged.

**Cause.** So that a slow clock cannot hide a flood, the rules' window ended at the newest slot that a third of the subregion had reported.

**Fix.** When the clock and those sensors disagree, both windows are tried, and a rule that is met in either stands. Otherwise the clock counts if it is in step and most of the sensors are not past it, and the sensors if not. In the less likely window, only sensors that have reported nothing later count. Revoked sensors have no say.

**Cost.** A second reading of the window, only while the two disagree. If most of a subregion is captured, a flood can be told as late too.

**Tests.** `TestSensorsThatDateAheadLeaveAFloodInThePresent`.

**Failed try.** With every reading counted in both windows, a clock that had stepped back raised an old flood as present.

**An independent try** went through a third and most of a subregion dated ahead, with the clock in step and not, and with a flood that then drowns the rest. It found only what [revoked sensors had left behind](n02-revoked-sensor-dated-ahead.md).

**The alarm that stayed open** was judged only at the sensors' time, where too few are heard. A danger whose records all lie before the clock's date can now end at that date, since a calm there follows it by either time. `TestAFloodsAlarmEndsHoweverManySensorsDateAhead`.
