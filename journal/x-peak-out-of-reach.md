# One sensor's huge value kept a growing flood from asking again

**How it showed.** A sensor reported 3,000 kPa once, under a danger alarm. The flood then rose from 100 to 155 kPa, and the alarm never asked again, whether the readings came on time or late.
It was found by reading the code, and shown in a test.
A moisture alarm did the same to a pressure, which a model tester of the alarms also found, on real processes.

**Cause.** Growth was measured against one number: the peak at the last ask, of whatever sensor and measure.

**Fix.** Each record of a danger has its four highest sensors. The alarm asks again once any of those ranks is half as high again as at the last ask about that measure, and as the rule's limit.
A backlog is held to the same, two minutes at a time.

**Two holes in that.** A model tester of the fixes found both, on real processes. A peak was still held against the last ask of any measure, so a steady 130 kPa asked again after a moisture of 70%. It now goes by the last ask of its own measure and direction.
And the ranks were looked at only while the rule was met, so a danger that stood without being met still grew unasked under a huge value. They now count then too.

**Cost.** One optional field, of about 30 bytes. A boil through which sensors pass in turn can ask up to three more times. Six simulated stories of floods, boils and outages, at three seeds each, asked at the same times with and without it. An alarm that an earlier release opened measures from its next record.

**Tests.** `TestAFloodThatGrowsByHalfAsksAgainWhateverAFewSensorsClaim`, `TestWetSoilPutsNoPressureOutOfReach`, `TestAnAskAboutAnotherMeasureMakesNoSteadyPressureAskAgain`, `TestADangerThatStandsUnmetAsksOnceWhenItGrows`.

**Still open.** Four sensors of one subregion that all claim huge values hide growth as one did. The alarm still asks for a higher level or a new place.
Any fixed number can be outbid, and each further rank costs an honest boil another ask, since a sensor that walks into it looks just like growth under a liar. `TestKnownIssueFourSensorsPutAFloodsGrowthOutOfReach` shows it.

**Behind a dead node.** Growth under a rule that stands unmet was at first looked for only while the subregion was available. A model tester killed its node, and 90 kPa became 200 with nobody asked. It now needs only a checked clock: `TestADangerThatStandsUnmetAsksWhenItGrowsBehindADeadNode`.
