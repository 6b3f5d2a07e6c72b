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

- Step and generation belong to cells, and no border moves a cell. So a new district loses nothing.
- An alarm is the generations of one kind in one block that overlap. Its opening is recorded, and not worked out again. A generation joins the alarm that is open when it is recorded, so a late reading never moves an opening, joins two alarms or changes an id.
- **An amendment that cuts a block, or gives it to another district, ends that block's open alarms.** Their open cells open new alarms at its date, in the new blocks, and only then do the old ones close. So the old desk gets its `closed`, and the new desk hears of the flood.
  No acknowledgement crosses over: each such alarm asks once more.
- A cut has a date, so the alarms before it stay as they were listed. A border that is taken away leaves its cut: two small blocks cost one more line in a list, while joining them would end an id.
- The upgrade is the same step. Blocks begin at its date, and an alarm that is open then closes once its blocks have opened.
- A replica that hears of the amendment late has told of some cells under the old id. Its next notice has the present state, as after any delay. Nothing is corrected. An event's id ends in a hash of its body, so two replicas that differ never share one.

### What a district limits

- A token names its district by the edition of the plan that made it, so a name that is given out again revives nothing. It lists no subregions. The shard that takes an action checks each cell, sensor or subregion in it against the plan that it runs under, and refuses the whole action if one lies outside. A district that it does not know holds nothing.
- Taking subregions from a district limits a right. So the command exits with 0 only once every shard whose subregions change hands [holds](quorums.md) the amendment.
- A sensor belongs to the district of its first subregion, wherever it has walked. Otherwise two districts could both claim it, or neither. So a retirement does reach up to `Reach` subregions over the border, where that sensor's slots stop being gaps. It is the one thing that a district's token changes next door.
- A subregion's rules are its district's, if that has applied any, and otherwise the network's. So no subregion is left without rules by another's edit. The reply to a change of the network's rules names the districts that keep their own, and a district's empty list means the network's. A length across a border is judged by each side's rules, as between any two subregions.
- A block's notices go to its district's webhook, and to the network's. A storage node's troubles are its subregion's. Those of a control process or gateway belong to no district: they go to the network's, and to each district that the process serves.
- Subregions that a growth adds are in no district until it or a later amendment names one.
- Stretches stay what they are: names that may overlap, and limit nothing.

### Breaks

A break is fixed when the subregions beside it are made, by `init` or `grow`, because backups, sensors' keys and their reach follow from it. A levee has at least three subregions, so that each has two backups on its own side.
A branch is another levee, and a ring is cut once. A rule with `within` is not judged across a break. Links between control processes ignore breaks, since revisions spread along them. Only the last levee can be lengthened.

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

## What a second reading changed

A model that had not written this attacked it. The first draft let a cut block's western piece keep its alarm, and let acknowledgements follow their cells. A flood that changed hands would then have paged nobody until its reminder.
It also worked an alarm's opening out from its cells, which a late reading would have moved. The rules on names, on taking subregions away and on storage nodes came from that reading too.
