# Routing in a fringe

## The problem

The radio was a perfect disc, and routing took the longest hop that it could. Real links get worse towards the edge. With a further loss that rises
from half the range to 50% at the edge, `peak` on 20 subregions delivered 82% by the watermark, and over 1% of alarming readings never surfaced.

An attempt that the fringe takes could be garbled, which wakes the receiver for a quick retry, or blocked, which does not. In `storm` the first battery lasted 312 and 287 days.
The model blocks, which is the harsher.

Below, *flood* is `storm` on 4 subregions for 5 minutes with a third of the pressures alarming from the second minute, and *peak* is 20 subregions for 6 minutes.
Times are p99 by stream. Most figures are from one to three seeds, so differences of a tenth mean nothing.

## What to do about a fringe that is known

I first told the sensors the fringe, to see what was worth learning.

| Flood, fringe 0.5 | Time to surface | Delivered | Busiest sends |
|---|--:|--:|--:|
| As it was | never | 56% | 1% |
| A price of 0.4 ranges for each expected extra attempt | 2.1 s | 99.1% | 0.96% |
| … with a last hop that always goes straight to storage | 7.2 s | 69% | 1% |
| … with the wait for a receipt as it was | 8.4 s | 73% | 1% |
| A price of 1.5 | 1.4 s | 100% | 0.65% |
| All distances in a *reach* of 0.8 ranges | 3.1 s | 86% | 1% |
| A reach of 0.7; 0.62; 0.55 | 1.5; 1.6; 1.7 s | 100% | 0.72; 0.61; 0.63% |
| A reach of 0.7, and 1.3; 1.6 times the wait for receipts | 1.5; 1.4 s | 100% | 0.58; 0.54% |
| … 1.3 times, and a price of 0.8 as well | 1.4 s | 100% | 0.54% |

I had expected the choice of relay to be the whole matter. The last hop and the patience mattered as much: shorter hops make receipts later, and resends that
come too early undo the gain. A reach does what the price does with one number, and with the whole range as reach, routing is what it was. So I chose that.

Always assuming a fringe is simplest, but without one the price cost 467 days for 500 in `storm`, and 0.93 s for 0.87 in the flood. That misses the figure for a LAN.

## Learning it

Not built: a score for each link, since a sensor hears a neighbour once in 30 s and loses it in a minute or two; link acks, which are few and all of about one length;
and signal strength, which in this model would be the distance under another name.

Missed beacons are free, and come from every distance. But a sensor counts only about 28 a period, and collisions look like a fringe of 0.1, since the nearer sender wins.

| The middle 80% of sensors' estimates | No fringe, after 2 min | After 10 | Fringe 0.5, after 2 min | After 10 |
|---|--:|--:|--:|--:|
| Each by itself | 0 to 0.4 | 0 to 0.2 | 0.2 to 0.7 | 0.4 to 0.6 |
| The running median of its neighbours' | 0 to 0.2 | 0 to 0.1 | 0.4 to 0.6 | 0.5 to 0.6 |

Alone, the noise took peak without a fringe from 0.82 to 0.88 s. With the median it was 0.83 s. That costs a byte in each beacon, about 1% of the battery.
Sensors pass on only their own measure, so a lie travels one hop. A step of 0.03 for each beacon did a little better in the flood than 0.015 (337 days for 309), by learning sooner.

| From estimate to reach | Peak, fringe 0.5 |
|---|--:|
| A straight line down to 0.6 ranges; to 0.5 | 1.5 to 1.8 s; 2.0 s |
| Where the fringe takes 14%; 17% (chosen); 20% | 1.7; 1.6; 1.6 s |

Counting only neighbours within reach as sure witnesses raised readings with two records from 98.5 to 98.9%, at no cost that showed.

## A flood in which everything alarms

With every pressure alarming on `storm-cellular`, and no fringe, two seeds in three jammed for the whole flood: 26 s to never, against a target of 3 s. I guessed at poor links, and was wrong.

| 6 subregions, 8 minutes | Time to surface |
|---|--:|
| As it was | 26 s to never |
| A reach of 0.8 | 35 s |
| In a deep flood: no couriers for pleas; no courier goes to a backup; every sending waits for its receipt | 7.7 s; never; 11 s |
| In a flood, wait 0.4 s more; half a round trip more; a whole one | 6.6; 10; 2.1 s |
| Ordinary readings wait a round trip more | 11 s |
| Everyone always waits 0.4 round trips more | 1.4 s |
| Couriers always wait a round trip more (chosen) | 1.5 s |

What waited for the sensors to notice the flood came too late. In its first 15 s each alarming reading still has two couriers, and each of those turned to a backup, three times as far away,
as soon as a receipt was late. That made the next receipts late, and the jam then fed itself. Only couriers now wait longer, so the origin hurries as it did.

## Forgers in a cluster

The change reshuffled the test in which 4% of relays forge receipts, and it failed: five forgers stood together, and won resend after resend by being idle.
The weakness was old. Over 60 seeds the old code lost 33 readings, and the new 36.

| A resend | Lost to forgers, 60 seeds | Late while a primary is out, 10 seeds |
|---|--:|--:|
| Gives no credit for load below the mean, as before | 36 | 27 (5 in the old code) |
| Has more noise from the fourth sending | 54 | |
| Avoids idle relays; from the third sending | 14; 9 | Not run. A capped form raised the busiest sensor in the deep flood from 0.48 to 0.65% |
| Ignores load | 20 | 276 |
| Ignores load unless the relay is busy | 20 | 261 |
| Ignores load if it is bound for the primary (chosen) | 21 | 9 |

## What is left

Shorter hops are more hops, and the budget is the same. The long layout with a fringe of 0.5 delivers 70% in time (48% before), and with 0.25, 98.9%.
With a fringe of 0.8 `storm` keeps up, but a flood one minute after power-on jams the air before the reach is learnt. With the reach given, it does not.

## The result

| Seed 101 | Before | After |
|---|--:|--:|
| Full-size `peak`, no fringe: time to surface; attacked; a node down | 0.73; 1.3; 2.5 s | 0.79; 1.9; 4.5 s |
| … with a fringe of 0.5 | | 1.6; 3.8; 7.4 s |
| `storm` on 10 subregions, first battery: no fringe; 0.5 | 494; 275 days | 490; 409 days |
| Every pressure alarming for 10 minutes, seed 1 | 61 s | 1.4 s |

The figures for an attack and for a node down rest on few readings, but they did rise in most runs. The couriers' patience is the likely cause.
