# One rule for asking again

[Cells](cells.md) replaced this rule in 0.7.0.

## The problem

An acknowledgement lasted until one of 14 tests found something new. Most were written twice, for fresh readings and for a backlog, and the monitor kept six maps of volatile state for them.
Each hole between them ended in silence. Of the project's 276 bug files, 23 were of this cause, and 18 of those hid a flood. New ones went 2, 2, 6 and 9 over four landings (model-labelled), so patching was not converging.

## The rule

A danger asks whenever a rule is met by the readings that no earlier ask covers. `danger.Rule.Uncovered` decides, from readings and asks alone. [The manual](../docs/alarms.md#when-a-danger-asks-again) says what an ask covers.

A further ask can only take others away. That is why recording what the function returns leaves nothing, in any order of rules and times, with no loop to a fixed point.
So growth is not measured "since the last ask", which a later, lower ask would undo. A reading asks unless some ask of its spell has shown it.

| Option | Outcome |
|---|---|
| Patch on | No: see above |
| The whole alarm as a function of the ledger | No. Readings expire and alarms do not, and carried digests are in no log |
| A prototype of 118 lines | It asked in time in 54 of 54 runs. It read all of history, and had no growth by rank or by sensor, no edits, no reminder and no second replica |
| That rule, looking back at most an hour | Built |

## What it costs

An operator acknowledges whatever asks, every 30 s for 25 minutes. These are the acknowledgements, on three new seeds, with 120 sensors in 300 m (60 in 150 m for the outage). The new column has the default rule `extreme` too.

| Steady story | Before | Now |
|---|---|---|
| A flood in three subregions | 1, 2, 2 | 1, 3, 2 |
| Seepage that barely meets a rule | 1, 1, 1 | 2, 3, 2 |
| Seepage near the level of action | 2, 2, 2 | 2, 2, 2 |
| A boil | 1, 1, 1 | 2, 2, 1 |
| A flood through a 10-minute outage | 1, 1, 1 | 2, 3, 2 |
| A boil of 20 m on a border | 3, 4, 2 | 8, 7, 6 |

The second ask of a boil is its rise to `action`. The boil on a border barely meets `extreme`, so that rule ends and returns on each side in turn, and each return asks.

The code is only [129 lines shorter](salvage.md#the-count-of-lines), where 900 were expected. The estimate came from the prototype. Growth, the reasons for an ask, the budget and the times that an alarm has stood were not in that.

## Where the design had to change

- **An ask covers only 2 minutes before itself.** It was to cover `remind` either way. When a backlog came just as its flood ended, the present was judged first, and that ask covered the whole flood. The alarm closed 45 s later with nobody having seen it, and no late one opened. Two existing stories caught it.
- **An ask also covers the very readings that it lists.** Readings that are too sparse to make a strip lively would otherwise ask every 5 s.
- **An ask covers only the lively strips that it shows, or that adjoin those.** With all of them, [a second boil was hidden](bugs/stirring-boil-covered-unseen.md).
- **A rule for a share of the whole subregion covers the length that it shows.** It is met before most strips are lively.
- **A reading with no place is also covered if its rule was met when the ask was made.** Otherwise each default rule would ask in turn as an outage begins.
- **Reminders gather.** A front that reaches 200 subregions one by one would remind every 9 s for ever. When one falls due, those that are half way go with it. A grid of fixed times would have been pure, but reminds a lone boil up to 15 minutes early. Counting from the acknowledgement does nothing for an alarm that nobody answers. Neither was built.
- **A return to a graver level always asks,** even if it is covered. The webhook has been told that the alarm eased.
- **An acknowledgement has the contents only of the asks that wait,** and names the last eight others. With all of them it would grow by 48 asks a day.
- **Growth goes by lively strips that lie side by side.** By its own strip alone, one reading of 122 kPa at the edge of a steady flood asked again. A drill on real processes found that.
- **A rule for a rise holds growth against any ask,** since its spell is over long before its water has gone.
- **`remind` cannot be turned off,** only set to 24 hours. A spell that has lasted an hour is taken to reach any older ask.

## Backlogs

A look covers 10 minutes. `BenchmarkJudging` has 100 pressure sensors under the default rules, here on a busy machine. A calm look takes 0.4 ms.

| Change | A look at a flood |
|---|--:|
| As first written | 135 ms |
| Skip windows that are wholly covered, try growth every 30 s, and pass over windows just after one that was met. These were measured only together | 37 ms |

The first budget counted looks alone, 20 a second, which was 2.7 s of work. Now ten subregions get a ration in each second, and a look that finds a rule met ends it. The last 10 minutes have a pass of their own.

A window with carried readings first went back to the ledger, since the unheard readings that they stand for depend on the window. In `levee study days power` that held the lock for up to 0.5 s. They are now counted anew in memory.

Pieces of one spell, with holes between them, are separate spells by the rule. So once a backlog has asked, what is no graver waits until the backlog has settled, or for 5 minutes, and is then judged outwards from the danger that is known.
Following only the postponed periods outwards gave six asks for one spell, since its other parts were still on the first docket. A backlog that still has holes after 5 minutes asks for each piece.

## What asks once more than it need

- A replica that judges the present before it has read a backlog sees a break. To wait would put a second flood behind a week of readings.
- An ask of release 0.4.0 or earlier covers nothing. An open danger asks once at the upgrade, and so does an old one whose time is judged again.

**Tests.** `TestRandomStoriesLeaveNothingUncovered`, `TestRecordingWhatIsUncoveredLeavesNothing`, `TestAWeeksBacklogAsksOnceForEachSpellAndDelaysNothing`, `TestNoEditOfTheRulesClosesLowersOrRaisesADanger`, and the drill `reminded`.
