# Draining an outage's backlog

## The problem

After an hour's outage, its own window took about 11 minutes to be `complete` if the nodes had been cut off, against a target of 6, and over 43 if they had had no power, against 30.
The figures below are from `levee study outages --for 1h --backhaul storm-cellular`, seed 1.

## Cut off

The node had nearly every reading, yet a few dozen took ten minutes to come. It gave no custody note for an alarming reading, so that a captured node could not quiet one. Each pressure sensor therefore
had about 40 alarming readings that it took for lost, and they went ahead of the one or two that were.

| | Complete after |
|---|--:|
| As it was | 640 s |
| With convoys, below | 480 s |
| … and notes for alarming readings | 100 s, which is when the node is available |

Such a note only ends probes of that same node, and puts the reading last in the backlog. Its digest still takes the trains, fresh reports still list its band, and it still goes to a backup once one answers.

## Without power

All 120 readings of each sensor must cross the air. I weighed three ways to make that cheaper, in bytes for a reading and its receipt over one hop, by calculation:

| | Bytes | |
|---|--:|---|
| One at a time | 230 | |
| Several reports in one parcel | 104 | A new format on the air, which every attacker and the simulator's tap must learn. One lost fragment loses them all |
| A convoy: whole reports, sent together to the same next hop (chosen) | 124 | They share the wake-up, and their receipts share a frame. No format changes |

Dropping the witness records would have halved either. But they are all that is known of a sensor that drowned in the outage.

| | Gaps left after 19 minutes | Complete after |
|---|--:|--:|
| As it was | | 2,610 s |
| One at a time, to the nearest holder | 25,200 | |
| Convoys, to the primary | 25,300 | |
| Convoys, to the nearest holder | 15,700 | 2,150 s |
| … at 1.6 times the pace | 11,800 | |
| Convoys to the nearest holder that list the oldest bands (chosen) | | 850 s |

I had expected convoys to be the whole answer. The destination mattered as much, since in an hour a sensor walks hundreds of metres from where it took a reading.

Most of the gain came from sending less first. A query for pressures above 80 kPa needs the alarming readings, and only the bands of the rest. Every report already listed four earlier bands, but always the
newest four. An old report now lists the oldest that no node has, at no further cost.

That does not bring the values sooner. By the row without bands they take about 35 minutes, and a query that needs them all, such as one with no threshold, is `complete` only then. The relays' budget is the limit.
