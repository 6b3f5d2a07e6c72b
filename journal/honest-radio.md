# A radio that charges for being on

## The problem

The two headline figures came from different worlds. Alarming readings surfaced in 0.42 s with receivers that never slept, and the battery lasted 100 days by assuming
99% sleep that no frame waited for. The medium flattered in three more ways: of two overlapping frames the earlier always survived, sensing the channel took no time,
and a unicast that found no clear channel was retried although the docs said it was lost.

## What the meter costs the simulator

A sensor wakes about 12 times a second, which at full size would be half a million events a second. So a wake-up is no event. The schedule is a pure function,
a transmission asks it who is listening, and the meter adds idle wake-ups once a second. A test holds that an idle medium has no work between its surveys.

The medium still got slower, because a frame now has a third event (the link ack's end, which can collide) and touches more memory. In a profile of two minutes at full
size it went from 3.0 to 7 CPU seconds, on a heavily loaded machine. Holding a queue of one inside its node, and not scanning for overhearers of a link ack while radios sleep,
brought that to 6.4. A compact second array for the scan of neighbours gained nothing (6.7) and was not committed. What is left is cache misses, evenly spread.

## What honesty did to radios that are always on

The unchanged protocol on the new medium, 8 subregions, 10 minutes:

| Back-off exponents, checks | `storm`: attempts a reading, collided | Long layout in a flood: delivered, attempts a reading |
|---|---|---|
| Old medium, 3 to 5, five checks | 12.1, 1.4% | 100%, 32 |
| The same on the new medium | 13.9, 3.4% | 98.7%, 54 |
| … and the exponent grows with each retry | 13.0, 2.7% | 99.94%, 40 |
| **4 to 6, six checks, growing** | 12.3, 2.0% | 99.996%, 36 |
| 5 to 7, six checks, growing | 12.0, 1.6% | 92.6%, 54 |

Two hidden senders that collide draw their next waits from a window shorter than a frame, and collide again. The last row was best in the storm and collapsed in the flood.

## Battery life in the steady state

The old figure took the busiest sensor's mean load, and so moved by 45% with the length of the run: in ten minutes the busiest sensor is whoever happened to stay near storage.
Two other estimates were dropped on paper. Pooling sensors by home hides the true hot spots when sensors are fixed. Comparing the halves of a run needs halves longer than a walk's memory, which is minutes.
The load is now filed by place, and weighted by where each sensor's walk spends its life.

| Run of `storm`, 4 subregions | 3 min | 10 min | 30 min | 3 h |
|---|---|---|---|---|
| Busiest radio on | 1.61% | 1.18% | 1.09% | 1.02% |
| Forecast, days | 498 | 505 | 510 | 511 |

The busiest meter after three hours would give 492 days, so the forecast is within 4% of it. With fixed sensors each goes by its own meter: 347 days.

## The sensor's own estimate of its airtime

Sensors shed traffic by an estimate of their transmit time, since the radio did not say how often it had tried. With wake-up signals whose length depends on a phase lock,
the estimate was too low for light traffic. Under a tight budget the radio then refused alarming readings: 92% arrived where the test wants 95%.
The radio now reports each unicast's airtime, and five seeds gave 100%. But the true figure sheds sooner than the low estimate had, and the long layout in a flood
fell to 98.3% delivered. Raising the first threshold from 65% to 72%, and what one neighbour may bring before it counts as greedy from 8 reports to 24, gave 99.5%.
Raising the second threshold too gave 99.2%, with relays at the legal limit.

## Density

Both kinds of radio jam at the storage node's antenna, and stay jammed. At 1,100 sensors, 80% of frames for storage and 70% of its receipts failed.
Three ways to damp that were tried at 400 sensors in `peak` and 1,000 in `storm`, and none was kept:

| Change | `peak` asleep, delivered | `storm` asleep |
|---|---|---|
| Back-offs up to 82 ms | 88% | 63% |
| … and busy relays refuse a sixth sending | 98% | 69% |
| … or origins skip two resends in three while neighbours plead | 91% | 64% |

Unchanged it was 96% (on 20 subregions, where these had 10) and 57%. Always on was worse in every row. So the limit is stated and warned of. Raising it would take a second radio at the storage node, or cells granted by it.
