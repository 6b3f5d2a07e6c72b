# A drowning inside a silence

## The problem

Behind a dead node in a deep flood, 4 of 26 runs of `levee study drowning` asked late. I had put that down to [the radio](roll-call.md#before-and-after) without looking at the rolls.
This time each run was played again with nobody drowning, a desk acknowledged every ask, and the control process wrote down what the rolls said of each silent sensor.

In all four the flood had spent the relays' budget, and the alarm had counted nearly every sensor as unheard before anybody drowned.

| Seed | The study gave | What that ask was | What the rolls said |
|---|--:|---|---|
| 104, 80 m | 123 s | About another subregion | They were empty for two minutes. From about 150 s on they named all 170 living, and none of the drowned |
| 201, 80 m | 190 s | The same | From 50 s on they named 171 or more of 178 living. The drowned were soon all that they lacked |
| 205, a third | 295 s | The same | They were empty until 30 s, and named half of the subregion from about 110 s on |
| 208, 80 m | 713 s | After the repair | They named 57. The drowning had broken the chain, and the 101 living beyond it were absent too |

So **none of the four had asked about its drowning in the outage**, and in three the control process knew exactly who had drowned. A cell's step does not fall while its sensors are unheard, and rolls only add, so there was no step left to pass.
The study had hidden that, by counting an ask about any subregion.

## Options

| Option | Verdict |
|---|---|
| A sensor that a roll names is not lost | Not built. It would also spare false alarms, but one captured sensor could then mute the detour's alarms |
| … and only lowers the steps of an open alarm | Not built. Rolls come and go in such a flood, and each gap would ask |
| A higher step for the whole subregion | That cell already counts the sensors that have walked, and can be at 66 |
| **A second row, which counts only those that sound rolls lack** | Kept. It only adds, and gives the place |

## When rolls are sound

Rolls change nothing in the radio, so rules could be tried on the records. These are 17 runs with much loss and deep floods, and their 17 twins with nobody dead. Five absent sensors were enough.

| There has been word of half of the subregion for | Twins in which it is met | Seed 201 asks after |
|---|--:|--:|
| No time | 9 | 35 s |
| 45 s | 5 | 77 s |
| **75 s, which is three rolls** | 2 | 107 s |
| 105 s | 0 | 137 s |
| 75 s, but of a quarter | 2 | 107 s |

A quarter would have told seed 208 after 76 s. But with nobody dead, two twins had rolls that named a fifth and lacked 88 or more for two rolls, which looks the same. So that case is left.

On 26 further such pairs, that rule made 7 more false asks, in three twins, where 5 to 24 living sensors were cut off. So the row now needs a twentieth of the subregion, and as many again to ask again. It also needs a silence that has counted half of the subregion, since a smaller one asks by itself.

## Before and after

An ask counts if a cell of the struck subregion makes it, at least 30 s after the drowning and before the repair. The study now counts so too, but for the repair.

| Runs of 80 m or a third | Asked within 120 s | Never asked in the outage | Slowest | Asks in the twins with nobody dead |
|---|--:|--:|--:|--:|
| Seeds 501 to 513, not seen before: 26 | 24; **26** | 2; **0** | 109; 109 s | 82; **82** |
| 16 that never asked, of the 43 worst draws on which the rule was chosen | 0; 7 | 16; 1 | 220 s | |
| A power cut of five in a flood, seeds 701 to 710, twins only | | | | 84; **84** |
| The four twins in which the first rule had asked more | | | | 44; 46 |

In one of the 26 the twin asked at about the same moment, so that ask may be chance. The two further false asks are in seed 423, in which 11 to 20 living sensors were cut off at the levee's end.
The one that still never asks is seed 307, where only five of the drowned had last reported in that subregion. Seed 208 is the 17th that never asked, and still does not. Of the first four, seed 201 now asks after 110 s, 205 after 185 s and 104 after 220 s.

**So the target of 120 s is still missed in the worst draws.** In 104 and 205 the rolls did not tell the drowned from the living until 147 and 111 s, and the wait for three sound ones adds 75 s. Until then the desk knew all that the control process did: the whole subregion was unheard, and might have drowned.

With no flood, the stricter study gives what the old one did. With seeds 601 to 605, the slowest of ten runs took 93 s behind a dead node, and 106 s behind a lost tower.

## After a change to the radio

Relays then began to pass some reports in an outage, which gave every seed other draws. Seed 201 now had empty rolls until 55 s, asked after 130 s, and failed its test. Playing the rest again showed two faults of mine.

- **The wait was too long.** It counts from the first sound roll, so three take 60 s, and not 75. Seed 201 asks after 116 s.
- **A false ask blunted the row.** It asked again only for a larger number. In four runs a group of the living had been singled out and named again, and the drowning that followed never asked. The row now opens anew once enough sensors are singled out that it has not told of.

| With both, on that radio | Asked within 120 s | Never asked in the outage | Slowest | Asks in the twins: without the row; with it |
|---|--:|--:|--:|--:|
| Seeds 501 to 513: 26 | **25** | **1** | 110 s | The row never opened |
| The 17 worst draws | **8** | **1** | 221 s | |
| The twins of all 69 pairs | | | | 513; **518** |

The one of the 26 is seed 508. Nine of its 12 drowned were absent, which is under a twentieth, and a false alarm a moment before had raised the steps of the first row as high.
The shorter wait costs those five false asks, all in the worst draws. With 75 s there were none in sum. I took the 15 s, since a late ask about a breach costs more than 1% more asks where the radio has failed.

## Also found

In two of five runs behind a lost tower, the alarm said "stopped reporting" 220 s later once the study's desk acknowledged. It does so without the second row too. I did not trace that.

A sensor whose digests were carried, but which the rolls lacked, was added to the list of the absent at every heartbeat. That list had 1,063 entries for 200 sensors.
