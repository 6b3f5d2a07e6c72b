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

**Behind a dead node.** Growth under a rule that stands unmet was at first looked for only while the subregion was available. A model tester killed its node, and 90 kPa became 200 with nobody asked. It now needs only a checked clock: `TestADangerThatStandsUnmetAsksWhenItGrowsBehindADeadNode`.

## Four sensors hid growth as one had

**How it showed.** It followed from the fix: any fixed number of ranks can be outbid. A test showed 100 kPa become 200 unasked, under four sensors at 3,000.

**Fix.** An ask keeps each sensor's highest reading beyond the limit. Far below that ask's peak, a sensor that reads half as high again as its own mark asks, on time or late. No other sensor can move that mark.
An ask whose highest reading is far below an earlier one says what it is, since the alarm's peak does not.

**What no rule can tell apart.** Growth under liars gives the same readings as a sensor that walks into the lesser of two steady boils. So one such ask stands for rises to about its size for 30 minutes, and liars can put off an ask by that long only by making one about that size.
A reading within a half of the peak that was asked about is covered by that ask, whoever claimed the peak. Otherwise every steady boil would keep asking.

**Cost.** A boil of 120 kPa or more asks twice an hour while something else in its subregion reads half as high again, be that a second boil or a broken sensor. One that falls from 180 kPa or more may ask once on the way down.
Asks with such a peak hold up to 256 marks of about 6 bytes. An alarm that an earlier release opened has none, and may ask once more.

**Not chosen.** The lowest reading of each place is out of reach of high claims, but not where no honest sensor is, and it is below the limit at every boil's edge. A fixed ladder of sizes can be used up in advance.

**Tests.** `TestNoNumberOfSensorsPutsAFloodsGrowthOutOfReach`, `TestSensorsThatPassThroughABoilAskTwiceAnHourAtMost`.

## Growth in a backlog, under a rule that stands unmet

**How it showed.** One sensor read 300 kPa under such a rule while the control processes were down. The alarm stayed acknowledged, with a peak of 110. A model tester of the core promises found it, on real processes.

**Cause.** A backlog was searched for growth only where it met the rule.

**Fix.** While a rule stands, all of a backlog's readings since its alarm opened are held against its asks.

**Cost.** One more pass over those readings. Until the next renewal, the alarm's words are of that past moment.

**Test.** `TestADangerThatStandsUnmetAsksOnceWhenABacklogShowsGrowth`.

## Growth to a peak that was shown elsewhere

A reading near a peak that two sensors had shown was covered anywhere in the subregion. So a second boil could double unasked, with no liar at all. It now asks if its sensor was already beyond the limit in that place, and nothing there was near that size. `TestAFloodAsksAsItGrowsToAPeakThatWasShownElsewhere`.

**Still open** if liars claim the flood's own place and its sensors move as they rise. Operators have then been shown that size in that place, and a sensor that walks in from a true boil's edge reads the same. Likewise if a sensor rises from dry by lesser steps, or just as an ask is made, since a true flood's edge does that. See `TestKnownIssueAFloodGrowsUnaskedToAPeakThatLiarsHaveClaimed` and `TestKnownIssueADrySensorCatchesUpUnaskedWithAPeakThatLiarsHaveClaimed`.

## Sensors that stand still

A sensor that has risen by half without leaving its cell has walked into nothing, so it asks, whatever was claimed beside it.

**The first fix** went by the earlier ask's marks. A model that tested the fixes broke it on real processes: an ask has no mark for a sensor that was dry then, or under its rule's limit, and one such ask was enough to cover the rise.

**Fix.** It goes by the sensor's own readings of the last 30 minutes, and of the time of an older ask. It must have risen from beyond the limit, or from dry in one leap that lasts for two readings. Another sensor's rise does not put that off for 30 minutes.

**Tried.** To ask for any sensor that stands still and was lower at the earlier ask. That asked for a flood's edge as it caught up, and twice for one surge. To ask for a leap of one reading made 10 asks of a steady boil's 1 to 4.

**Cost.** In the hurricane, stretched to 4 hours on 9 small subregions with seed 64021 and a light load, fixed sensors made 45 asks for 44. The new one was of a rise to 126 kPa. Moving sensors made the same 45 asks in the first 2 hours 11 minutes, where that run was stopped.
A lower reading that arrives after the high ones have been judged does not have them judged again. The ask then comes only if the sensor is still high.

**Tests.** `TestASensorThatRisesWhereItStandsAsksThoughLiarsHaveClaimedThatPeak`, `TestASensorThatRisesWhereItStandsAsksWhateverTheEarlierAsksWere`, `TestADrySensorThatLeapsWhereItStandsAsksThoughLiarsHaveClaimedThatPeak`.
