# A calm cell closes by itself

## The problem

[The gate](cells-gate.md) let a subregion's cells close only together, since closing one alone "needs a second meaning of ceased".
[A second reader](replaced-tests-0.7.0.md) then showed the price. With no fault at all, one lasting boil holds every cell of its subregion open, so a second flood there asks nobody for up to 30 minutes.

## The design

A cell closes when every rule that holds its row has *left* it. That is the test by which a rule ends, put to the cell:

- its own readings are under half of what would open it, and under its part of a share;
- it would not open even if all of the subregion's silent slots lay there, beyond the limit;
- a third of its usual readings come, and the subregion is available;
- all that has held for 30 s or the lag, at the present and at the watermark.

It asks nothing as it closes. When it opens again, that is the first of the three cases.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a generation now? | Each cell has its own | A new one for the row at each closing, as a silence has. It would void every acknowledgement that was on its way |
| What does an acknowledgement carry? | One time for the row, as before, and only the cells that stand or ask | A time for each cell. It is exact, but a block's `asks` could reach 12 KB of an event's 20 |
| What is stored? | An Amend that names the calm cells | A new kind of record. A release that passes over the field keeps the cells open, which is the safe side |
| A replica renews an alarm before it has read its twin's closing | A renewal opens no calm cell | Nothing. The stale list would have asked |
| Late readings | Each window is held against what its cells had shown since they last closed before it | The highest step ever, as before. It hides a return that is found late |
| May the last cell close while a rule stands? | Yes | No. Damp ground elsewhere would then hide a boil's return |
| Where do silent slots count? | In every cell | At the sensor's last place. Sensors walk, so missing data could then close a cell |

The last row has a price: with a small boil, two dead sensors can hold a subregion's cells open until they are retired.

## Wrong guesses

- **Half of the cell's part of a share.** That is two readings of 80 for `widespread`, which strays reach in one window of five. A cell then stayed open through a calm of eight minutes. The whole part is four.
- **One time for a cell's lull.** A second closing overwrote when the cell had last opened, so an old acknowledgement covered it. A test that holds each cell against one that stands alone found that in its 13th seed.
- **Any even part of a length makes a centre.** One dead sensor then held both neighbours of a boil's cell. A centre must also have as many as the other cells.

Strays can open a dry cell beside a boil that hovers at `sudden`, as two readings are then a third of the worst cell's. That asked once for each cell, and can now recur: about once in two hours of made stories with 1% of strays. It was left, since a floor of three would make every flood open its cells in more asks.

## Figures

"Before" is `89591982`. All are in virtual time, on seeds 9301 and 9302. A desk looks every 2 s and acknowledges all that asks, so these counts are before the webhook's pacing. The hurricane has its own operator, and ran before the change of judging below.

| Asks | Before | After |
|---|--:|--:|
| 12 hours of the hurricane, 9 small subregions | 74; 70 | 76; 67 |
| … that are needless | 3; 3 | 3; 3 |
| The surge, 20 subregions of 60 sensors, 25 minutes | 48; 46 | 50; 49 |
| … at the busiest desk, in ten minutes | 8; 10 | 8; 10 |
| Water that hovers at a warning, 3 subregions, 40 minutes | 8; 9 | 10; 9 |
| … at action | 12; 13 | 13; 13 |
| … in the worst ten minutes of either | 9; 10 | 10; 10 |
| One lasting boil | 4; 3 | 4; 3 |

Delays and false alarms are the same. Each flooded subregion of the hurricane alarmed as soon as its true readings met a rule, and nobody honest was accused. In the other runs, the subregions' first alarms add up to within 2 s of what they did.
`levee study danger --subregions 40` still has a median of 8.0 s, a slowest of 14.4 s and no needless alarm. The study of floods counts misbehaviour alarms, which read no cell, and was not run again.

## Judging a flood whose readings are late

With 60% of readings late, a quarter of the work was reading changed periods again, every second. But a rule at whose level every cell is open can only raise steps, and those were worked out every 5 s already.

| `BenchmarkJudgingByAge/overload`, on a busy machine | Cores at 10, 29 and 35 minutes |
|---|--:|
| Before, in two runs | 0.060, 0.065, 0.063; 0.064, 0.059, 0.058 |
| Such a rule has its turn every 5 s. This run shared its one core | 0.055, 0.055, 0.050 |
| … and counts near a border stay on the stack, and steps are copied less. Beside the second run above | 0.043, 0.038, 0.043 |
| The same, only in a wide flood, as it now is | 0.042, 0.050, 0.037 |

The target is 0.05, which one of those six minutes just passed, at 0.0504. Half of what is left is judging late windows again.

At first every flood was judged so. That delays a new peak by up to 4 s, for no gain in a small flood, so it now begins at 20 flooded subregions of a shard.
I noticed because two tests failed, whose draws it had moved. Both hold only on some seeds: of seeds 1 to 12, `TestReadingsThatAnAttackerDropsCountByTheirBand` passed on one before the change and none after it, and `TestADetourDrownsNobody/too_heavy` on ten and seven. They are unchanged.

## What else the redesign had lost

| Promise | Now |
|---|---|
| Growth on the smaller side of a border asks | Restored. Where a length across the border meets the rule, the readings just across count towards the step of the cell there, unless their own cell is open |
| A dead shard's open alarms stay in the lists | A server that has never heard that shard asks the control processes beside it, once each. Reading the storage nodes would also outlast a restart of them all, but it is all that a standby does, and wide networks have one |
| One alarm for a lost shard | **Still two.** The shard before it raises one in seconds, and the standby another as it wakes, which now names a replica and not itself. To close the first would tell receivers that the processes are back. To leave out the second would make a shard's page depend on another shard |
| The checker sees a list drop an open alarm | Restored. Any later list that shows the alarm to have been open then breaks the promise |

A second flood still waits for the reminder if no replica could see the calm before it: in an outage, or while all are cut off. Only the present closes a cell.
