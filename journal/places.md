# Places: how cells, blocks, districts, shards and breaks fit together

## The problem

Five kinds of place are coming, and alarms, tokens, rules, gateways and the map all rest on them. Some are fixed for life (a shard), and some are drawn by people years later (a district).
An alarm's id must never change, an acknowledgement must cover only what was shown, and a district's token must change nothing elsewhere. If each feature drew its own borders, every pair of them would be a case.

## The decision

**The subregion's number stays the only coordinate.** A cell is a part of one subregion, and everything else is a set of whole subregions. A map is a drawing of that line, and decides nothing.

| Place | Is | Follows from | Changes |
|---|---|---|---|
| Cell | An equal part of a subregion: its length over 100 m, rounded, and 1 to 32 of them | `Length` | Never |
| Shard | `ShardSize` subregions in a row, as today | `ShardSize` | Only the last one fills up |
| Levee | The subregions between two breaks | The plan or the growth that made them | Never |
| District | A named set of subregions. Districts do not overlap, and need not be contiguous or cover everything | Amendments of the plan | At any time |
| Block | The subregions between two neighbouring *cuts* | All of the above | It can be cut, and is never joined |

A cut lies:

- at the start of each shard, and from there after every 100 cells, in whole subregions. That is 20 subregions, or 10 km, by default;
- at each break;
- wherever the districts of two neighbouring subregions have ever differed, from the date in that amendment.

So a block lies in one shard, one levee and one district, and has at most 100 cells. It is named by its first subregion.

### Shards, districts and levees ignore each other

A district may span shards, and a shard may hold several districts and levees. A shard knows the plan, so it sums up its own subregions by district, and a gateway adds those sums. No district owns a process.

### A district that is added or redrawn later

- State belongs to cells: step, generation, acknowledgement and clear. No border moves a cell, so a new district loses nothing, and asks nobody again.
- An alarm is a view: the time for which some cell of one kind is open in one block. When a block is cut, the piece with its first subregion keeps the open alarm and its id.
  The other piece is a new block. If it has open cells, its alarm opens at the cut's date, with their acknowledgements. The first piece's alarm closes only when it has no open cell, and that is told after the new one's opening.
- A cut has a date, so the alarms before it stay as they were listed. A border that is taken away leaves its cut: two small blocks cost one more line in a list, while joining them would end an id.
- The upgrade is the same step. Blocks begin at its date, and an alarm that is open then closes once its blocks have opened.
- A replica that hears of the amendment late has told of some cells under the old id. Its next notice has the present state, as after any delay. Nothing is corrected.

### What a district limits

- A token names its district, and not its subregions. The shard that takes an action checks each cell, sensor or subregion in it against the plan that it runs under, and refuses the whole action if one lies outside. A district that it does not know holds nothing.
- A sensor belongs to the district of its first subregion, wherever it has walked. Otherwise two districts could both claim it, or neither.
- A subregion's rules are its district's, if that has applied any, and otherwise the network's. So no subregion is left without rules by another's edit.
- A block's notices go to its district's webhook, and to the network's. Troubles of processes belong to no district: they go to the network's, and to each district that the process serves.
- Subregions that a growth adds are in no district until it or a later amendment names one.
- Stretches stay what they are: names that may overlap, and limit nothing.

### Breaks

A break is fixed when the subregions beside it are made, by `init` or `grow`, because backups, sensors' keys and their reach follow from it. A levee has at least three subregions, so that each has two backups on its own side.
A branch is another levee, and a ring is cut once. A rule with `within` is not judged across a break.

## Options that lost

| Option | Why not |
|---|---|
| A block is one subregion | It needs no cuts at all. But a flooded district of 250 subregions is 250 alarms. With two replicas posting, a receiver that takes two a second needs over four minutes to hear of each once. With 20 subregions it is 13 alarms, and 13 s |
| Districts must begin on the grid of blocks | Real borders are at sluices and town limits. Two banks of four subregions each could not be two districts |
| Blocks ignore districts, and each desk sees its own cells of an alarm | No id is ever cut. But one alarm would be acknowledged at one desk and asking at the next, and one event id would have two bodies |
| Blocks follow today's districts, with no dates | Every past alarm's id would change when a border moved |
| A shard for each district | A shard's size is fixed for life, and names its stores |
| A token lists its subregions | It would go on acting on a length that had been handed to another district |

## What it gives up

A boil on a cut is two alarms, and a boil on the border of two cells opens both. A flood of 30 km is three or four alarms, which screens group.
