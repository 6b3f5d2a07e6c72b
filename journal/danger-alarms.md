# Danger alarms

**The problem.** In a trial as a duty engineer, 8,778 readings above 80 kPa raised no alarm, webhook event or metric. The only rule was in the console:
5% of a subregion's readings over 2 minutes. The aim was that rule on the server, alarming within 20 s of a sudden flood and quiet in `storm`.

## The console's rule is neither quick enough nor quiet enough

This was arithmetic, not a run. A subregion has 400 pressure readings in 2 minutes, 4 of them over the limit in calm weather. A flood of 33% adds about
one a second, so it reaches 20 after some 15 s, give or take 4. With 3 s for the webhook, a third of floods or more would be late. And a share alone is met by
chance where there are few readings: 2 of the first 33 in a run, or 6 of 120 in a sparse network.

So the default keeps that rule, and adds a 20 s rule for speed, a 50 m rule for boils, and an action level. Each has a count as well as a share: the least
that 1% of readings reach by chance less than twice in 100 million windows. At the default size that is 20 for the console's rule, which is its 5%.

| Run (`go run ./bench/floodalarm`), one subregion a flood | Floods | Within 20 s | Median | p95 | Slowest |
|---|--:|--:|--:|--:|--:|
| `sim -seed 7101 -seeds 4`: 33%, until the alarm opens | 200 | 199 | 9.6 s | 15.2 s | 20.6 s |
| `webhook -seed 7201 -seeds 2 -subregions 80`: 33%, real processes | 40 | 40 | 11.9 s | 16.4 s | 17.4 s |
| `sim -seed 7111 -seeds 2 -share 0.2` | 100 | 84 | 14.2 s | 25.8 s | over 45 s |

`chance -seed 7001 -days 20` held 20 days of the full network's values against the rules, with no radio: no alarm. The sampling limits the speed: a flood of 20%
gives 13 high readings in 20 s on average, and 10 are needed.

## Ending an alarm

The console kept a subregion flooded while more than half its slots were silent. That closes an alarm if the few sensors in a boil drown. Here a rule ends only if it
would not be met with every missing reading counted against it, so the checker can demand that an alarm stays for as long as the truth meets its rule. The price is
that three dead sensors can hold the 50 m rule open until they are retired. Retired sensors owe nothing, so retiring all of them would have ended any alarm; the
place must also still be heard from.

Each rule is a cause of its own in the subregion's log. One cause with a level was the first idea, and was dropped before it was built: a replica that
is cut off and still sees a warning would write it after the other's action level, and so lower the alarm for want of data.

## One flood, one alarm

In a sudden wide flood, subregions meet the rule in a random order, so the webhook would announce several alarms and then merge them. Joining all that open within
some seconds, as for nodes, would join floods at opposite ends of the levee. Instead an episode records how far its neighbours are a good part of the way to the rule.

The first threshold was a third, with the usual reach of two subregions added. On the first real cluster it joined a boil in subregion 1 to a flood in 4-7.
A third of the 50 m rule is 3 readings, which a calm subregion often has. It is now a half, a third only for short windows, and adds no reach.

A peak that had grown by a quarter asked for a new acknowledgement, as other alarms' sizes do. The highest of an hour's readings is that far above the highest of the first ten by chance
alone, in a good share of subregions, so it takes a half.

## What a long flood costs

An alarm renews its figures, and the webhook rewrote its whole story at each new event: 425 ms for 200 subregions after 12 hours (`BenchmarkALongFlood`). Renewals
are no notices, so the story is now kept until an event falls at or before its last notice. Finding that out takes 0.7 ms.

## Changing the rules

Rules were first a record in the office logs of each shard's first and last subregion, which neighbouring shards follow and copied on (commit e27a6bf). That worked on real
processes, but ordered changes by the clock. Revisions arrived for tokens and keys, and do the same job with no clock, so the rules moved there.

## The series

Steps on round clock times would split periods, and a sealed hour would have to be decoded to share out their readings. Steps are therefore whole periods from the network's start, and each
sealed hour keeps five numbers a period. The times are less tidy. Totals are counted by the alarm limit; for another limit they serve wherever a period's lowest and highest settle it.

A series stops at the watermark. Otherwise its last step would often lie wholly after it, and make every series `unavailable`.

## The checker

A planted bug that ends an alarm when its readings go missing was not caught in 200 s of campaign, though a directed scenario broke the rule 81 times. The campaign's faults last
150 s at most, and a 2-minute window with its 30 s of calm does not drain in that. One short rule was not enough either, with or without a dead radio, beside others
that still looked back 2 minutes. One seed in eight now has only short rules, and kills the radio during a flood.
