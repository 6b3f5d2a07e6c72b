# The gate for alarms as cells

## The problem

Alarms gave 41 of the 188 bugs that were found in 0.5.0 and its fixes. [One rule for asking](asking-again.md) had to keep every old story and ask no more often, and its 118 lines became 1,212.
The plan is to replace it with fixed cells, which ask when they open, when their step passes what was acknowledged, and at a reminder. Before anything is built on that, the pure function had to pass a gate:
each flood asks in time, it asks at most twice as often, it has under 400 lines, and it needs no fourth case.

## The verdict: go on

| Test | Result |
|---|---|
| Each flood asks in time | Of 682 first asks and 297 for a graver level, cells asked within 30 s in all but one of each. Those two are one story, in which the whole network stops for five hours in a flood. The cell stays open, and asks as a reminder at once |
| At most double | 0.99 times as often in the tests' stories, 0.58 in the hurricane, and 1.4 in ten made stories. **One of those is over: two deep tides, at 2.3** |
| Under 400 lines | [`alarm/cell`](../internal/alarm/cell/doc.go) has 328, with comments. Saying which cell is the centre of a length will take about 30 more in `danger` |
| No fourth case | None |

It passes on one condition: a desk's asks must be paced, as [below](#what-the-next-step-must-add).

## How it was replayed

[The patch](cells-gate.patch) applies to `dba67528`, with the package copied in. It has every simulated control process write down, each second, what each rule found in each cell, and each ask that it made itself.
So both designs see the same ledger, with its losses, outages and carried bands, and the same verdicts of met and ceased. `tools/gate` replays that through the package and eleven variants.
An operator looks every 2 s and acknowledges everything. An ask is a look at which something asks.

The stories are the 355 simulations in those tests of `run/sim` and `control` that have a danger, and these. The variants were chosen on seeds 8101 and 8102. The table sums 8201 to 8203.

| Story: 40 minutes of `storm`, 3 to 6 subregions | 0.6.0 | Cells | With a look every 30 s |
|---|--:|--:|--:|
| A third of the readings alarm | 28 | 31 | 17; 15 |
| 65% do | 27 | 31 | 13; 17 |
| Two tides, of 95% and 80% | 55 | **126** | 27; **60** |
| A front that takes 15 minutes | 86 | 108 | 73; 76 |
| Water that hovers at a warning: 3.5% | 40 | 59 | 38; 48 |
| … at action: 17% | 43 | 43 | 30; 26 |
| Two boils, 280 m and 10 minutes apart | 17 | 24 | 13; 24 |
| A boil of 20 m on a border | 54 | 63 | 46; 51 |
| A boil in a 50% flood | 28 | 34 | 19; 19 |
| A flood through a 10-minute power cut | 24 | 43 | 13; 22 |
| 12 hours of `hurricane`, 9 small subregions | 268 | 155 | 238; 151 |

The tides are over because the third worst sensor of each of 15 cells passes 120 kPa at a time of its own, twice. 0.6.0 asked once for a subregion's growth.

**Not replayed:** late readings, two replicas that differ, a rule that is edited while it stands, and silence. Asks about the past were left out on both sides.

## The variants

Each row changes one thing in the first. *Untold* counts the times that 0.6.0 asked because a rule was met anew, and the variant did not, of 149.

| Variant | Asks, where 0.6.0 has 670 | Untold | Outcome |
|---|--:|--:|---|
| One cell with levels as its lowest steps. A rule for the whole subregion opens the cells that have a third as many high readings as the worst | 683 | 88 | The first plan |
| … opens every cell | 547 | 89 | No. One boil that meets a share then covers 500 m, and 13 more second boils in the tests went untold |
| … opens those with three high sensors | 727 | 87 | No. Stray readings open cells |
| … a fifth, not a third | 649 | 86 | No. A flood opens in fewer asks, but strays beside a boil ask: 29 for 24 |
| Readings with no place open every cell | 646 | 91 | No. They would raise the steps that placed readings must pass after the repair |
| The step goes by sensors' latest readings | 664 | 88 | No. It gains 3%, and a short peak could pass unseen |
| A cell closes alone, after 30 s of its own calm; after 3 minutes | 722; 703 | 69; 78 | No. It needs a second meaning of "ceased", with its own treatment of silent slots |
| **Each level has cells of its own** | **717** | **57** | **Chosen** |

The last is the one departure from the first plan. With one step that only rises, a flood that ebbs to a warning and returns to action asks nobody, and its alarm can never ease. With a cell for each level, that return is just a cell that opens.

I had expected a reminder to count from the acknowledgement. A thousand cells would then remind one by one, so reminders fall on the multiples of `remind`. The first can come early, and none comes late.

## What no longer asks

Each of these is in a cell that is open and acknowledged, at the same step, and waits for the reminder.

| 0.6.0 asked for | In the tests | In the seeded stories |
|---|--:|--:|
| A return after a time with no readings, or after a calm of only part of the subregion | 20 of 22 | 57 of 149 |
| Growth in only one or two sensors | 36 of 48 | 0 of 5 |
| More high readings in one place | 2 of 3 | 60 of 74 |
| A new 25 m | 4 of 36 | 36 of 114 |
| Readings with no place | 2 of 30 | 5 of 7 |

The one that matters is **a second flood within one outage**. Nothing can close a cell there, so its alarm stays open and is not announced anew. In the made stories, the third row is chance: their water is level.

## What the next step must add

- **Pace a desk.** Hovering water over 40 subregions asked 21 times in 11 minutes, and 18 in 0.6.0. A district has 250, and the target is ten. No rule about one cell can meet that.
  So a cell is listed as asking at once, but a desk is called at most once a minute for what is no graver than its last call. That belongs to the notices, and is no case of a cell.
- A rule that has been taken away must go on giving verdicts while a cell that it opened is open. `Row.Next` says so.
- Replicas should judge windows that end on the same multiples of 5 s, so that their generations are mostly equal.
- A band from an outage must not widen an alarm's km for good. The cell for readings with no place closes only when its subregion's rules have ceased, so lists should show it only while it has readings.
