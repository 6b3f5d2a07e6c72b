# Many alarming readings stay inside a wide power cut

**How it showed.** The study of sight found that 66% come out from 21 to 30 subregions off a link, with a third of the pressures alarming. A deeper flood is far worse, and needs no such distance.
This is one simulated run, with 15 subregions of default size without power beside one link, and 95% of pressures alarming from 75 s on. It gives the share that had come out by minute 8.

| Subregions from the link | Taken in minutes 1 to 3 | In minutes 3 to 5 |
|--:|--:|--:|
| 1 | 98% | 80% |
| 5 | 99% | 48% |
| 9 | 97% | 31% |
| 15 | 95% | 12% |

The danger alarm covered all 15. So the flood is told, but its course is seen only in part.

**Cause.** Every digest must pass the same relays, which have [spent their budget](w17-carrying-measured-too-briefly.md) after the first minutes.

**Open.** No new fix was tried. A cure must send less, such as only each place's worst readings, which is another protocol.

**Not traced.** Smaller models of 31 subregions, each of 80 m and 24 sensors, were tried for a quick test. There 98% of the farthest readings came out by default, but none with a budget of 0.6%, or with a period of 10 s. That cliff may have a cause of its own.

**Test.** `TestKnownIssueAlarmingReadingsFarFromALinkStayInAPowerCut`.
