# Stray readings hid a flood's return

**What went wrong.** In three days of the hurricane (seed 64003), a subregion was calm, and met a rule again five minutes later. Its alarm was still open and acknowledged, and nobody was asked for 17 minutes, until a reminder.

**Cause.** There were two meanings of calm. A rule ends under half its threshold, and the checker goes by half its count. An ask covered a strip until that had under two high readings in two minutes. Water that lingers at the limit falls between the two.
That is inferred from the code and reproduced in short stories. The run's own readings were not kept.

**A wrong guess** was [the three further minutes of a deserted strip](../needless-asks.md). Forty random stories left 7 returns unasked, and 6 without that and the readings across a border. With the fix they leave none.

**The fix.** No ask covers a reading across a calm: 30 s, and a period, in which each rule of its class that is as grave is under half its threshold. Growth still goes by spells, or one stuck sensor would ask every two minutes.

**The price.** A boil on a border asks again if its sensors all wander across for minutes, and nothing else stirs in the subregion.

**What is left.** Like a spell, a calm is looked for up to an hour from a window. That matters only with a `remind` of over an hour, and was [fixed later](ask-covered-a-second-boil.md).

**Tests.** `TestABoilAsksAgainAfterACalmWithStrayReadings`, and `TestRandomStoriesOfLingeringWaterAskAfterEachCalm`. The earlier stories had no strays, or took the ask rule's own word for what was covered.
