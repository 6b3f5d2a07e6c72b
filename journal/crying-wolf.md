# Which silence is an alarm

## The problem

At 7cfea8b one sensor that missed two slots raised "can mean a breach", while the loss of a whole subregion raised no silence alarm at all: any node that was out
nearby was taken to account for it. But a dead node's sensors are heard through its neighbours, so it accounts for nothing. That excuse is gone. A dead radio
now raises silence as well as node-down, since the control center cannot tell it from a drowned subregion.

A count alone would not do, because dead sensors pile up until someone retires them. So a cluster is close in place, or in time, or a tenth of a subregion.
The thresholds came from arithmetic on the wear, and were not tuned: `quiet-night` has about 140 fades in 10 minutes, and raised no alarm in its first three runs
of 20 minutes at full size (455f4f2).

A burst at first had to lie in one subregion. With four groups drowned in `quiet-night` at full size, seed 8301 then gave only three alarms. The smallest group was six
sensors of one home, which roam, so a burst now counts the neighbours too.

## Sparse stretches

The guess was that only node-down alarms were false there. With those put off, silence turned out worse than before. Silence alarms in an hour of `calm`,
ten subregions, seed 31, with nothing wrong:

| Sensors to a subregion | 20 | 25 | 30 | 40 |
|---|--:|--:|--:|--:|
| 7cfea8b (and its node-down alarms) | 1 (100) | 12 (56) | 74 (30) | 36 (2) |
| Clusters, as in a dense stretch (455f4f2) | 1 | | 90 | 18 |
| Under a half must be silent for 10 minutes | 74 | 31 | 4 | 0 |
| Under a third | 63 | 64 | 23 | 1 |
| Under a quarter | 36 | 89 | 39 | 5 |
| … and an alarm stays open for 20 minutes | 1 | 1 | 2 | 4 |
| … unless no sensor is silent | 1 | 26 | 28 | 5 |
| … unless three quarters were lost (kept) | 1 | 1 | 1 | 4 |

A threshold only moves the chatter to the density that hovers around it. Holding the alarm open is what works. Holding every one failed a test in which
a cut-off process hears a whole subregion again, hence the last two rows. At 20 to 30 sensors the one alarm is fair: much of the stretch is unheard at any time.

Storage nodes also wait longer in a sparse stretch before they call their radio cut. With that alone there were still 1 or 2 node-down alarms in the hour at 5 to 20 sensors,
and none with the alarm's own patience, so both stay. At 50 and 60 sensors neither helps, and 2 and 1 remain.

## One machine

Control processes do not know which machine runs what, and placement keeps a machine's nodes apart. Failing within 5 s of each other is taken as the sign of one cause.
Two unrelated failures that close together share a card, which names both.
