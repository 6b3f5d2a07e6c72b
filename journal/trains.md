# Carrying alarms along the levee

## The problem

In `tower-down`, before this, alarming readings of the five cut-off subregions surfaced after 95 s at the median and 550 s at p99, and a stream never showed half of them.
The busiest sensor spent its whole budget on resends that nobody could answer.

## Sensors alone, or node to node

Nodes are 500 m apart and the radio reaches 50, so sensors make nearly every hop either way. From node to node, a storage node that has power takes each train over at its stop,
drops the copies, and sends full wagons on. Sensors go round one that has no power. That is commit ff1d27c, and 32c7e5c takes it out again.

These are from `levee study sight --seed 7 --apart 20 --fault cut,power-loss,mix`. Each cell has the share seen and the p99 for 1 to 5 subregions from a link, and then for 6 to 10.

| Nodes | Node to node | Sensors alone |
|---|---|---|
| Cut off | 100%, 30 s; 99.9%, 70 s | 100%, 28 s; 100%, 42 s |
| Without power | 100%, 27 s; 100%, 42 s | 100%, 27 s; 100%, 41 s |
| A mix | 100%, 47 s; 100%, 66 s | 100%, 27 s; 100%, 42 s |
| Cut off, and every fifth captured (`--attack drop-before-ack`) | 37%; 0% | 100%, 27 s; 100%, 41 s |
| Busiest sensor's transmit time, cut off | 0.77% | 0.84% |

I had expected node to node to gain nothing, and it gains where it matters most. The node's free hop takes more than half of the trains' load off the sensors within range of it, who are the busiest.
But one captured node stops every train, and nothing on the air shows that it has. Standbys could go round the nodes, but they are the first to be shed. So sensors alone were kept.
They got a part of the gain without the trust, by no longer showing trains to a node that says it is cut off.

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

## Junk that relays can tell

Turns and allowances still let two groups of three flooders hide half of the readings, with `--apart 10 --attack flood`. Counting airtime by kind showed why. Each junk frame was relayed about seven times,
trains took 0.56% of the time of sensors far from any flooder, where true ones took 0.11%, and true digests died at relays that had no budget left. A flooder's neighbours launder its junk, so nothing that goes by the bringer can stop it after the first hop.

| Option | Why not, or the result |
|---|---|
| A rota, so that only some sensors may bring each train | By calculation three flooders would still fill 70% of trains, and addresses can be forged |
| A powered node filters | It has no keys for far sensors, is of no use without power, and one with all the keys could forge everything |
| Signatures | 64 bytes on a digest of 14 |
| A stamp of 16 bits, of which each relay checks one | Kept. It costs one digest in eight. With an allowance counted in trains, 49% seen became 98% |

The flooder was then made stronger three times. It pools the keys of all captured sensors, and stamps some junk truly in their names. It drops the trains that reach it. And it fills each train through
one neighbour, which keeps it within its allowances: at 20 apart, that took the share seen in the middle from 96% to 85%. Giving up a neighbour's train once over three in eight of its stamps are wrong brought back 89%.
A flooder that also picked the neighbours whose bit it knows was not built. It would gain about one hop.

## Whole trains that vanished

With no attacker, 1 to 10% of readings never came out, and I put that down to the budget. Tracing each missing digest to its last relay showed other causes, each of which lost a whole train at once.

- **Circles.** Stale positions led a train back to a relay that had passed it on, which dropped it as a copy.
- **The only way out.** One or two lost frames, and the train went past the satellite link. Three in a row, in a fade, made a relay take the node for unpowered.
- **Silent refusals.** The radio acknowledges a wagon that the relay has no budget or allowance for. Relays now say so.

Refusals alone, with a tight allowance, were far worse than silence: 25% seen. Honest pairs of relays meet much more often than I had calculated, and soon counted as flooders. A sender now keeps its own count, and refusals are the exception.

Under a fringe of 0.5, 47% of wagons failed. With hops within the learned reach, 27% do. A slower timetable, 3.3 s a subregion in place of 2.7, saved a further eighth of the frames, since fewer wagons run late and alone.

**Standbys** are the only defence against a relay that drops trains, and any one relay on the way can shed them. The shares are for the middle of the stretch.

| Standbys are shed | 20 apart, `--attack drop-blind` | 60 apart, no attacker |
|---|--:|--:|
| With ordinary resends | 84% | 99.2% |
| With alarming resends (kept, where no other way out works) | 89% | 99.7 to 99.9% |
| Only at 85% of the budget | 92 to 97% | 97.9 to 99.0% |
| The same, or by a relay that has seen a crowded train | 92% | 97.6 to 99.8% |

**A dead radio.** The campaign's seed 733086 had sensors try every neighbour for every train while their radio was down. That spent their budgets, so they held back their readings for three minutes
after the repair, and a silence alarm called them drowned. After ten misses in a row a train now gets one try in 15 s.

**What the campaign covers.** It floods outages and checks every answer, but its rule that most readings come out needs two quiet minutes. With carrying switched off, none of 17 seeds with a flooded outage failed.
`drills/carrying.yaml` does fail then, and so does `tower-down`.

**Not built.** Most of the load in the middle of a wide stretch is digests that head for the farther link. Trains could tell where the nearest links are, but a captured node could then claim to be one, and turn digests away from the true one.

## What it costs a lone dead node

In `peak` with 18 subregions and seed 53, the trains took the p99 under the one dead node from 3.6 s to 11.5 s. Sensors whose detour was shed took themselves for stranded, and then shed their neighbours' detours.
Four patches were tried on that seed and none was kept: each helped a little, or gave up a guard.

The fault was in what counted as an outage. Trains leave from under a lone dead node too, and only a receipt showed that all was well, where there are only custody notes. Now a backup's note that passes a relay shows it too.
With `--for 5m30s --set queries.rate=2 --set 'queries.bursts=[]'` and seeds 53 to 62, the p99 was 3.2 to 6.0 s before, with a mean of 4.5 s. It is 3.2 to 4.8 s after, with a mean of 3.8 s. The pacing of resends came in between:
with that alone seed 53 took 6.6 s, with both 4.3 s, and with no trains at all 4.0 s.
