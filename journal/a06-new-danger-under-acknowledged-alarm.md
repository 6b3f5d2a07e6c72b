# A6: A new flood under an acknowledged alarm asked nobody

**How it showed.** A few dead sensors, or a moisture rule, held an acknowledged alarm open. A second flood, or a boil 360 m from the first, then changed only its words.

**Cause.** An open danger asked again only for a higher level or a peak half as high again. A rule that stood only for want of readings counted as a danger that was being shown.
A danger that was found in a backlog likewise raised no late alarm if any rule of its level had stood, of whatever measure or place.

**Fix.** The monitor records a `Lapse` once a standing rule's known readings have been calm for 30 s. A rule that is met asks again unless the episode is showing a present danger of
the same measure, at that level or above, in that place. The Raise says so with a new `Round`, and an acknowledgement covers only the rounds that it was shown.
A backlog is held to the same rule. A lapse needs no clear view, only a third of the usual readings, so a node that stalls now and then cannot prevent it. A clear that had not been shown every ask now counts as an acknowledgement.

**Cost.** Office logs gain a step and three optional fields. Older events have none, and replay as before. A front that moves along a subregion asks as it spreads: four times in each at 3 m/s, where it was two. Even floods, seepage and single boils ask as often as before. Each standing rule reads its window once more a second.

**Tests.** `TestAnAcknowledgedDangerAsksAgainForANewOne`, `TestAnAnswerCoversOnlyTheRoundsThatWereShown`, `TestAStoredClearStillClosesAllThatCameBeforeIt`.

**Failed tries.** Leaving the known places' readings out of the window swelled the share of the rest, so they count as calm instead. A flood over a whole subregion asked three times, as its first `km` had only the spot that stood out most. That now takes in wherever the rest are half way to the rule.
