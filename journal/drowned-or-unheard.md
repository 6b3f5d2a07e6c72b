# Drowned, or only unheard

## The problem

[The rules for outages](silence-in-outages.md) put a silence alarm off by the layout and the clock. They still said "Drowned sensors can mean a breach" with nobody dead:
in seeds 650519 and 650627 of the flood study, under a lone dead node at the levee's end, and wherever a flood used up the relays' budget with every node working.
I took the second for a few sensors, now and then. In 5 of 12 deep floods it alarmed, and in the worst a whole subregion was unheard for minutes.

## What tells them apart

A digest has many ways to storage and a report has one. So a failing path leaves slots that are known only by their digests, and drowning leaves none.
In 3,971 moments of 32 runs at which living sensors made a cluster, that share was never under 0.18 in the subregion or a neighbour. Where sensors drowned in a storm, in two runs, it was 0.03 or less.
The bar is a tenth.

| Option | Verdict |
|---|---|
| Excuse silent sensors in proportion to that share | They were up to 3.6 times as many. Only the sensors near storage are heard at all, and those do well |
| Wait until a silence outlasts the longest that a living sensor came back from | Not built. Sensors that stand still behind a full path never come back |
| No alarm while the path is not clear, or only after five minutes | A breach cuts the path too, so this would delay the alarm that matters most |
| Alarm as soon as before, and let the evidence choose the words | Chosen. Half a subregion that cannot be heard in a flood is worth an alarm of its own |

The same evidence ends the five minutes' wait after a repair, once the path has been clear for two periods.

## What the first version missed

It passed every seed that it was made on. Six fresh seeds then gave six false alarms, all with subregions of 1,000 m and sensors that barely move.
I guessed at a break in the chain beyond the last node, wrote the rule for that, and mended none of them. The positions showed one worn relay with a few hundred metres behind it.
Only its nearest sensors still had witnesses: 4 to 6% of the subregion's slots, but crowded into one radio range. So the path is judged for each range too.
The rule for the levee's ends stayed, since a test shows that case as well.

In one more, so few were heard that the path looked clear. Where most are silent, a path that was not clear now has to stay clear for five minutes.
In a sparse subregion I had trusted the loss of three quarters. In seed 660013 of the flood study, 55 of 60 living sensors were unheard, so there the alarm never says "stopped".
Three of the next twelve seeds did the same with 10 to 14 sensors in range, which does not count as sparse. The word now needs 20, at which a gap wider than the range is twenty times rarer than at 14.

## What 240 more floods showed

The flood study at `5f92b0d` still said "stopped" with nobody dead in 7 of 240 runs, and campaign seed 1601840 did too. There were two causes.

- **Two breaks.** The rule took any place between two storage nodes to have a path, since one break leaves each side one. In sparse subregions there are often two.
- **A place that was a guess.** A sensor that was last heard by its digest has no position, and was listed at the middle of its subregion. That is where the storage node stands, so it always seemed to have a path.
  In seed 660031 those were 27 of the sensors behind a break near the levee's end.

The rule had reasoned from the absence of known trouble. It now asks for evidence: a sensor has stopped only if its own last report placed it, and reports have just got through from both sides of that place.
The price is in the words alone. A stretch that drowns whole, and is wider than a radio range, is "unheard", since that is all that can be known of it. The alarm opens as soon as before.

## Detours

The two seeds came from trains: sensors that nobody answers seldom try the detour, and their carried digests did not count as a sign of life. They now do.
At first those digests also added to the load that rules a detour out. A dozen from the survivors then hid the drowning of 60%, and `TestSensorsThatDrownBehindAnOverloadedDetourAlarm` failed. They raise the bar instead.

## Before and after

`levee study drowning --seed 301 --seeds 6`, on seeds that had not been seen. Each setting has 30 runs, and sensors drown in 24. "Before" is the same radio with the earlier rule.

| Setting | Said "stopped" with nobody dead | Any silence alarm with nobody dead | Alarm after, median | Slowest |
|---|--:|--:|--:|--:|
| Storm | 3, now 0 | 3, now 3 | 51 s, now 51 s | 70 s, now 70 s |
| Deep flood | 11, now 0 | 11, now 11 | 50 s, now 50 s | 191 s, now 157 s |
| Outage | 0, now 0 | 0, now 0 | 583 s, now 433 s | 797 s, now 709 s |
| Outage in a flood | 8, now 0 | 8, now 5 | 247 s, now 314 s | never, now 628 s |

Later changes to the rule and the radio have moved these a little: [the thresholds of alarms](alarm-rules.md#drowned-or-only-unheard) has later figures.
The last row's median is the cost. A detour now says nothing while its neighbour's path is full, and some of the earlier rule's prompt alarms may have been ones that it would have raised anyway.

## Two alarms for one tower

On real processes, five nodes went out across a shard's border. They were most of one shard's, so it called itself isolated, and the other raised `node-down`.
Those two kinds are kept apart so that a replica that is cut off swallows no real outage. They now join if they begin together on the two sides of a border.
