# Needless asks in a long flood

## The problem

In 12 hours of [the hurricane](hurricane.md), an operator who acknowledges everything was asked about 65 times. On four seeds with a light load, 2, 3, 12 and 9 of those were for nothing new. I listed every ask with its strips.

| Sort | Of the 26 | Cause | Change |
|---|--:|---|---|
| A backlog asks again | 8 | Each was a *reminder* about a past time, in which the alarm had stood and reminded. With places known, one strip's spell had broken by chance | A late reminder is dropped if the alarm stood throughout, asked within `remind` both before and after, and has been answered. It is not recorded, so it covers nothing |
| A doubt | 9 | In some the front had reached a new strip, and a few of the readings had no place. In the others, an outage's few placed readings let a strip's spell break | The reason goes by most of the readings. That changes words, not whether it asks |
| A return | 9 | 15 sensors wander out of a strip, or the water is mostly across the border, or it lingers at the limit | A strip with under half its usual readings, and under 16, goes on for 3 more minutes beside a lively one. One high reading of its own and one across the border keep an end strip lively |

On the same seeds the backlog then asked once each, and the asks in all fell from 62, 68, 70 and 67 to 58, 60, 66 and 57. The changes were measured only together.
The checker goes by an ask's words, so the new reason alone moves some doubts among the new places. Only the totals compare with those before.

## Options that I did not take

- **A deserted strip goes on for as long as its neighbour does.** I wrote that first. Where a flood has drowned most sensors and a boil goes on, it would hide a second flood until the reminder.
- **Readings near the limit keep a strip lively.** By calculation 4% of calm readings are within a tenth of the limit, so most spells would never end.
- **"Met anew" for a strip that an earlier ask had taken in.** It was committed and removed. An ask takes in the lively strip ahead of the water, so a front's first arrival there was called a return.

## What is left

Water that lingers at the limit, as a front comes or goes, still ends a rule and meets it again. So does the start of a flood inside an outage. Ending those would need a longer calm, which hides a second boil for as long.
