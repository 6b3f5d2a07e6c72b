# Carrying alarms along the levee

## The problem

In `tower-down`, before this, alarming readings of the five cut-off subregions surfaced after 95 s at the median and 550 s at p99, and a stream never showed half of them.
The busiest sensor spent its whole budget on resends that nobody could answer.

## Sensors alone, or node to node

Relaying from node to node would let each storage node gather and rank its subregion's digests. But nodes are 500 m apart and the radio reaches 50,
so sensors would still make every hop, and a second mechanism would be needed for nodes without power. A captured node would also hold every digest that passes it.
Only relaying by sensors was built. Node to node was weighed and not tried.

Two things that a node would have given for free had to come from elsewhere:

- **Full frames.** Twenty flooded subregions make 22 digests a second. One to a frame, that alone is 0.4% of each sensor's time, by calculation.
- **No doubling.** A lost link ack makes a copy at about one hop in forty. Over the 450 hops of 30 subregions, copies that never meet would multiply without bound.

A timetable gives both. Everything on one train is in one place at one time, and picks its relays by one hash.

## Where carried digests are kept

Logging them at the node that hears them would have needed logs to tell of subregions 30 away, and every proof and shard to read that far. Entering them in the ledger as
witness records would have let a band account for a slot, and so earn `complete` with no log behind it. They are kept beside the pages, and are only ever added to an answer.

Only alarming readings are carried, so by themselves they are 100% of what is heard, and a seepage would have raised an `action` alarm. Each now brings its share of the unheard slots into the denominator.

## What went wrong

The figures are the shares of alarming readings seen, from `levee study sight --one-end`, seed 1.

| Step | Result |
|---|---|
| First version, 9 nodes out between two links | 99.8%, p99 24 s. I took it for done |
| The same with 30 out and one way out, at 21 to 30 subregions | 69% cut off, 40% without power. Futile reports took four to six times the trains' airtime, mostly on the way to backups |
| Stranded sensors stop resending | No better in a deep flood: 62% before and after. Honest digests were now being demoted to standbys by a tight allowance for each neighbour, and standbys were shed |
| A wider allowance that drops and does not demote; room that shrinks with the budget; rested relays first | 91% in that flood, and 62% at 21 to 30 without power |
| Standbys only in light trains; one wagon to find out whether a node has power | 84% cut off, 79% without power |
| Relays stop calling a node without power | 95% without power |

**Being stranded.** At first a sensor cut its resends as soon as it had boarded a train of its own. After a dead radio, where no train ever ran, that doubled the gaps 20 s after the repair, and `TestFault/radio-killed` failed.
It now takes a wagon from a neighbour, and a passing receipt ends it. In `levee study outages --for 10m --backhaul storm-cellular`, the outage's own window is now complete after 120 s and 550 s, against 290 s and 690 s before.

**Retired sensors.** The campaign found a replica that had shown a retired sensor's carried digest, and another that had missed it and excused the slot without a gap. Digests of slots that are not owed are no longer shown.

**Junk.** Three flooders at the only way out left 25% of the nearest readings and 2% of the farthest. I expected the allowance for each neighbour to stop that. It does not, because sensors move: a flooder
meets a new neighbour, with a whole allowance, every few seconds. What helped was the order. Each relay had sorted by band afresh, so junk that had once mixed with true digests beat them at
every later relay. Keeping each bringer's own order gave 62% with one way out, and 98% with two.

## What it costs a lone dead node

In `peak` with 18 subregions, readings under the one dead node surfaced within 3.6 s at p99 before the trains, with seed 53, and 11.5 s after. Seeds 54 to 56 stay under 5 s. Sensors whose detour is shed take themselves for stranded, and trains take their relays' budget.

| Tried on seed 53 | p99 |
|---|---|
| No trains | 4.1 s |
| An alarming reading always tries the near backup | 8.5 s |
| A sensor that a backup has answered is never stranded | 7.1 s |
| A backup's custody note cancels the trains | 6.5 s |
| Reports never give way to trains | 4.9 s |

None was kept. One seed cannot choose among them, and the last two give up a guard: against a captured backup, and for the trains' budget in a long outage.

## Rules about a length or a mean

A network whose only rule had `within` or `rise` saw no flood inside an outage until the repair. A digest has a band, a slot and a subregion, and nothing else.

| Option | Verdict |
|---|---|
| Carry the position | The tag does not cover it, so a captured relay could move a boil. A wagon would also hold seven digests for eight |
| Use where the sensor was last heard | Built for sensors that cannot have gone half a radio range. At walking speed that is none |
| Count only what must lie in one length | Ten lengths of 50 m need 90 readings, for a rule that asks for 9 |
| Count whatever may lie in one length | Calm weather gives 3.8 alarming readings in a window, and 9 in one window of sixty |
| That, but only beyond what chance gives | Built. It takes 20, and fewer for a higher limit |
| Bound the mean by what lies above the limit | A flood of a third lifts the mean by 24 kPa, and that bound by 3 |
| Fit a normal distribution to the share above the limit | A boil then looks like a rise of 90 kPa |
| Follow the mean of the 20 highest | Built. For that flood it gives about 17 kPa a minute, where the true slope is 18 |

The figures in that table are by calculation. The first test of a rise failed for another reason: alarms opened in calm subregions, a minute after the start.
Half a window slopes by chance nearly three times as much as a whole one, and an outage empties a window just as the start does. A thin window must now also rise by four standard errors.
A whole one is not held to that, since on real sites the spread between sensors would pass for noise and hide a true rise.

Unheard slots had been shared evenly among the carried readings. A late review reads ten minutes at once, so a short flood was given ten minutes' calm. Each now brings those since the one before.
