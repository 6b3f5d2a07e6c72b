# A network with a past

## The problem

Nothing could be tried or measured on an old network without waiting for it. `levee bench history` filled two subregions with calm readings, refused any scenario with faults, and wrote 75 s into the future to cover
the start, which made the control center doubt its clock. History had therefore only been measured with no flood, gap or alarm in it.

## What is written, and where

The past is a pure function of the scenario and its seed (`world/past`). Storage nodes get it as the control center would have left it: signed segments, office logs, and the last 15 minutes as original reports.

| Choice | For | Against | |
|---|---|---|---|
| Run the simulator for that long | Every detail is real | At 5 to 23 times real time, a month takes days | Not built |
| Originals for all of `seal_after`, as before | It is what a real disk holds | About 8 GB for the default network, by the 200 MB of a day and subregion | `past.originals` gives it |
| Originals for 15 minutes | The usual queries meet live pages, as on a real network | | Chosen |
| Also fill the control stores | No wait at the start | A second way to build a ledger, which no real network uses | Not built. `up` says when the past has been read, and `bench` waits |

## Joining the present

Nobody knows beforehand how long the filling takes, but the network's start is in every disk's name and every alarm's date. So the start is fixed first, and the *present* floats: once the past is written, the time that has
gone by is written too, until the end lies a few seconds ahead. That length is kept in the directory's scenario as `past.overrun`, and the scenario's own times count from there. Sensors start before the present and
repeat a few slots, which does no harm. Control processes are held back until it has come, so they see nothing from the future.

The manifest is written last, so a past that was interrupted is no network. A mark lets the next attempt delete its stores, which it would otherwise refuse to write over.

## Checking

A month of 16 subregions is 276 million readings, far more than the checker can keep as truth. It enters the last 15 minutes as usual, so that the rules about danger, silence and positions work across the join.
For anything older it works out blocks of 128 periods again, and demands exactly those rows, since nothing there can be on its way.

## Figures

One run each, on 3 cores of a busy machine.

| Past | Made in | Read by one control process in | Disk |
|---|--:|--:|--:|
| 16 subregions, 30 days | 54 s | 73 s | 2.5 GB |
| 3 subregions of 4 sensors, ten years, beside another such run | 194 s | under 2 min | 2.3 GB |

## Wrong guesses

- I tried the danger rules on each second of each flood, as the control center does. Ten years of floods with 100,000 other alarms then took three minutes, and one flood gave three alarms as it rose and fell. They are now tried 48 times a flood.
- The first benchmark held every guard, over no parts at all. The checker took a start after readings for a restart, and so called no part healthy. The simulator records no start, so only real processes showed it.
