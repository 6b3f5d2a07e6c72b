# An ask covered places that nobody was shown

**Found** by a model that tested alarms. The seep and the long `remind` were known remainders of [two](stirring-boil-covered-unseen.md) [earlier](strays-hide-a-return.md) bugs.

**How it showed.** Under `{above: 65, share: 0.5, count: 16, within: 50}`, an alarm for 47 m was acknowledged. A boil 300 m away then had all its readings beyond the limit, and asked nobody. Nor did a seep inside an alarm's km that became a boil, or a return after a calm of over an hour ago.

**Cause.** An ask covered every lively strip that adjoined what it showed, to any distance. Three high readings made a strip lively, whatever the rule, so with an eighth of the calm readings beyond the limit all of them were. A calm counted only if the whole subregion had it.

**The fix.**

- An ask has only strips in its own km, where the rule is met or half met beside that, and those that were covered already.
- A calm is judged strip by strip, by the rule's own share and count.
- A strip *flares* when its share of high readings grows far beyond what it has been since it was shown. That ends the cover too.
- An ask of over an hour ago covers only where the rule has been met in the last hour. That window was judged in its time, so no more readings are read.

**Failed tries.** The first flare was measured from the lowest earlier window. All tests passed, but the hurricane below asked 100 and 107 times, since a sparse flood has low windows by chance. Earlier windows are now pooled. That missed more boils, 26 stories in 400, because an ask about another place cut the pool off. It now goes back to the ask that showed the strip. Sensors that crowded into a narrow boil also passed for a flare, until only the cells between its high readings counted.

**The cost,** in virtual time:

| | 0.5.0 | Now |
|---|---|---|
| Asks in `levee sim hurricane --subregions 9 --set layout=small --set rate=1 --for 3h`, seeds 11 and 12 | 37, 36 | 42, 41 |
| Of those, returns and doubts, which the checker calls needless | 1, 1 | 3, 1 |
| Of those, for size | 0, 0 | 1, 3 |
| Asks in 28 minutes, on four seeds: a steady boil | 1, 1, 1, 1 | 1, 1, 1, 1 |
| Seepage of 12% | 1, 1, 1, 2 | 1, 1, 1, 3 |
| A flood that rises to 50% in 5 minutes | 2, 2, 2, 2 | 2, 3, 4, 4 |
| A flood in four subregions of 30 sensors | 6, 7, 8, 8 | 7, 8, 8, 9 |
| `levee study danger`, 8 floods: median time; needless alarms | 9.8 s; 0 | 9.8 s; 0 |
| Alarms in a calm day of 20 subregions; false ones in `levee study floods`, one seed | 0; 0 | 0; 0 |

The last two rows are from before the pool was lengthened. By `BenchmarkJudging` on a busy machine, a flooded subregion takes about 1.1 ms a second where it took 0.5, and ten minutes of its backlog 145 ms where they took 41. Calm ones cost the same.

**Nine of 400 random stories still asked late.** They had been put down to too few sensors. Traced one by one, they had three causes:

| Seeds | Cause | Fix |
|---|---|---|
| 165, 311, 349, 368 | An ask about another place took over the strips of a boil that had just begun, and so covered its readings so far. The flare could pass before later ones met the rule | An ask covers the readings that it lists only in its own km |
| 128, 140, 275 | An ask's km ended inside a strip, and covered all of that. A boil next to it asked 5 to 15 s late | Beside uncovered high readings, a strip is covered only as far as a km goes |
| 179, 356 | Nothing was heard from 50 m for over 8 minutes, and strays beside it kept its spell going | No ask covers a reading across 5 such minutes |

All 400 now pass. On the code of that day, the hurricane's asks went from 40 and 41 to 42 each, and to 44 and 43 with [growth elsewhere](x-peak-out-of-reach.md). The needless ones stayed at 3 and 1.

**Tests.** `TestRandomStoriesShowEachPlaceThatMeetsARule`, `TestASecondPlaceAsks`, `TestAReturnAsksHoweverLongAgoTheCalmWas`, and `TestAnAskCoversNoMoreThanItShowed`.
