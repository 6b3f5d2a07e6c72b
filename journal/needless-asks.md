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

Since then, [no ask covers a reading across a calm](bugs/strays-hide-a-return.md). That took seed 64021 to 13 needless asks of 68 in 12 hours. With only that rule switched off, it has 1 of 53.
A throwaway build printed the earlier asks, spells and readings behind each return and doubt. It ran that seed and 67002 for 12 hours, and 67003 for 20 minutes on 100 subregions of the default density.

| Cause | 12 hours, of 144 asks | 20 minutes, of 115 | Why it stays |
|---|--:|--:|---|
| A calm by chance: 14 as the front comes, 10 as it goes, and 4 among an outage's few readings | 28 | 0 | With 15 pressure sensors, four high readings in two minutes can meet the local rule. Water near the limit gives about two a minute, so it falls under half the threshold now and then. A real calm and a second flood give the same readings |
| A return, over 30 minutes after the last ask | 2 | 0 | A standing danger would have reminded by then |
| Readings from an outage have no place, and the last ask had not covered every strip, or was under another rule | 2 | 8 | They may be from a place that nobody was shown. A front meets the sudden and the local rule within a minute, and only an ask under the same rule, or a wider one, covers such readings |

The last row's cause was read from six of its traces. So the rule is unchanged. Two changes were considered, and neither was built:

- **A longer calm** hides a second flood for just as long.
- **Letting any ask about the whole subregion cover readings with no place** would end most doubts. But inside an outage even a local rule's ask has the whole subregion for its place, so a boil would cover a flood.

On real processes, three small runs also had asks that no simulated one did. None of these was traced further:

- Three `node-down` returns, within 4 s of the narrow site's repair. Its process gave sound nodes up.
- Three asks that repeated an alarm's words, two for a danger and one for a proven cheat. Each came while that site was poor or just after, which fits a replica that raised the alarm before it had read the other's record.
