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

## An independent try

It ran stories in which one danger outlasts another, or ends unseen. In eleven of them a new danger asked nobody.

| It showed as | Cause | Fix |
|---|---|---|
| While one boil went on, a second flood, or a boil where a flood or another boil had been | A place stayed shown for as long as any rule of its level was met anywhere | Every 30 s the monitor looks where those rules are half met. A length that is clear of them twice running, and is well heard, gets a `Recede`. A backlog is held against the places of its own time |
| A boil between two others | An ask kept only the length from its first place to its last | It keeps each place |
| A second flood in the same outage as the first one's end, even after the repair | Only a calm that was seen in time counted | A spell in a backlog asks if 90 s of calm came before it, and no ask since. It waits for those readings if they are thin |
| The same, while its readings were being carried out | Calm readings are never carried | Carried readings ask again after 3 minutes in which no rule was half met |
| A rise, or a carried flood, under an acknowledged boil | Neither has a place, so both passed for the boil | A rule that is newly met by those asks, unless half of the subregion is being shown |

**Cost.** Office logs gain a step and two optional fields. Nine stories with nothing of this kind in them (even, slow and marginal floods, boils, outages), at two seeds each, asked at the same times before and after.

**Tests.** `TestADangerAsksAgainWhereAnEarlierOneHasGone`, `TestASecondFloodThatIsCarriedOutOfOneOutageAsksAgain`.

**Failed try.** The quiet before a carried flood was forgotten as soon as its rule was half met, and so always just before it was needed.
