# More ordinary readings miss the watermark in a flood than in 0.4.0

**How it showed.** A model that tested real processes saw about 97% of readings arrive by the watermark, where `ae4e4300` had 99%. It had a flood, 15% loss in bursts, uneven densities and roaming sensors. It also saw 12 to 18% of witnessed gaps `undetermined`, against 0.1%. Its scenario was not kept.

**What repeats.** The lateness does, with subregions of 1,000 m: 98.86% against 99.98% on real processes, and 99.16% against 99.92% in the simulator. Four scenarios with subregions of 500 m showed at most 0.3 points between the releases.
The `undetermined` gaps do not. They were 0% on real processes, and at most 0.4% in the simulator.

**Cause.** Since `813cba8b`, a relay near its budget [puts off ordinary first sendings](../packs.md#thin-places), which ride with the next report a period later. That keeps a thin place from falling silent for minutes. It also acts where the relays would have lasted.

**Tries.** These are shares by the watermark over ten minutes of the test's scenario, with `uneven: 0.7` and a flood of two thirds. Each is one run.

| | Seed 1 | Seed 2 |
|---|--:|--:|
| `ae4e4300` | 99.0% | 90.4% |
| `f1603248` | 98.2% | 90.1% |
| Behind a tired relay: two sendings; three; all | 98.0; 98.4; 98.0% | 92.0; 90.9; 89.5% |
| A relay says that it is tired only once it puts sendings off | 98.2% | 89.4% |
| Its beacon says so, and senders avoid it; the same a little sooner | 98.4; 98.7% | 92.7; 90.9% |
| Nothing is put off by a relay that is in a flood | 98.3% | 92.0% |
| Nothing is ever put off | 99.6% | 92.8% |

Only the last wins it back. On three more seeds of the test's own scenario it gained 1.4 to 2.6 points, but living sensors had three silence alarms where they had had one. At two flooded thin places, the median alarming reading surfaced 45 and 120 ms later.

Two milder rules were tried on seeds 2 to 4, which give 95.2, 96.0 and 91.3%. Putting nothing off under 81% of the budget gave 96.0, 96.6 and 92.5%, with two false silence alarms in place of one. Putting nothing off while the last minute's pace could be kept up gave 95.0, 96.8 and 91.9%, which may be chance. Neither was kept.

**A later try.** These are means of eight seeds of the test's scenario over 16 minutes, since a shorter run rewards spending what was saved. Each has its silence alarms about living sensors.

| | By the watermark | Alarms |
|---|--:|--:|
| As it was | 96.0% | 4 |
| Nothing is ever put off | 97.2% | 6 |
| **Lone first sendings are put off after a larger burst, and packs never** | **97.1%** | **2** |
| … and no backup is tried while receipts pass | 97.0% | 5 |
| Nothing is put off, no such backup, and no courier for a first plea | 97.6% | 4 |

**Open.** The rule in bold wins back about the point that was lost. The other three points are the budget's: in subregions of 1,000 m the relays need more airtime than they have, and 0.4.0 missed the guard there too. Late readings are gaps until they come.

**Test.** `TestKnownIssueOrdinaryReadingsComeLateInAFloodOnLongUnevenSubregions`.
