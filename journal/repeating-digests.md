# Alarming readings that missed their trains

## The problem

With 10 sensors in 120 m and a link on one side, 5.5% of an outage's alarming readings never came out. I logged the last event of each digest on each train, in three runs of an hour. For the 147 readings of 1,634 that reached no link:

| The digest's end | Trains |
|---|--:|
| It waited at a relay with no neighbour ahead, and was dropped after 40 s | 237 |
| A relay took it in and passed nothing on, probably as a copy of one that had gone in a circle | 49 |
| Its next stop was too far from the relay | 5 |
| Shed for budget | 0 |

So the chain was broken, for longer than both of a reading's trains waited. I had guessed that trains missed the one connected node.

## Options

| Option | Verdict |
|---|---|
| **Relays hold a stuck train for 6 minutes** | Kept as well, near thin places only, since overheard tickets can be replayed for as long. It does nothing when every link is down |
| A receipt from the control center, by a train back | Not built. It is nearly as large as the digest, so it doubles the load in order to save repeats that use only spare budget |
| **The origin repeats blindly, in a class that is shed first** | Kept |

A reading goes again each minute for four minutes, and then in laps. The sensor keeps one cursor, and nothing for each reading.

| | Before | After |
|---|--:|--:|
| That layout, 12 seeds: never out; p99 | 352 of 6,389; never | 0; 124 s |
| … the busiest sensor's transmit time | 0.28% | 0.42% |
| Every link down until 80 minutes after a flood: its readings shown ten minutes after one is back | 0 of 138 | Over 99% |
| `levee study sight --seed 7 --apart 10 --for 15m`, p99 of fresh readings | 20.8 s | 20.8 to 21.0 s |

I had taken repeats to be enough. But a repeat needs the whole path at once, and five subregions of 60 m width seldom have that. Of their alarming readings, 94% came out within 5 minutes with repeats alone, and 99.7% once trains waited too.

In `levee study days sparse --for 13h`, the worst hour's p99 is 3.8 minutes if sensors roam 85 m. If they roam only 30 m it is 56 minutes, presumably because a break then lasts that long. I did not trace it then.
Later runs with other seeds gave 3.8 and 5.6 minutes for 30 m, and 6.6 and 8.1 for 85 m, so it depends more on the layout's luck than on the roaming. With a perfect radio, and every sensor keeping every digest until it meets another, two seeds of each would give 48 to 76 s.
So the limit is the design's, and not the field's. A digest is stamped for one train, so a relay cannot keep it for the next, and the whole chain must be unbroken at once.

In a deep flood at full density the budget has little room for repeats, so they mostly wait until it ends.

A carried digest has 12 bits of its period, so repeats end after 1,792 periods. The control center took none over 65 minutes old, since to compare one costs a read of the disk. It now takes them for slots that are still silent.
