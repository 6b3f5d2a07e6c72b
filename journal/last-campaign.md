# What 4,000 seeds still find

Each run is of fresh seeds, after the fixes that the one before led to.

| Commit | Seeds | Failed |
|---|---|--:|
| `37f517c` | 4,000 from 1400001 | 43 |
| `5f92b0d` | 3,000 from 1600001 | 12 |
| `1376a8c` | 3,600: from 1800001 to 1804200, less 1801201 to 1801800 | 5 |
| `1ffe959` | 800 from 1900001 | 5 |
| `173c6c1` | 4,002 from 2000001 | 11 |

The last checked 5.5 million answers. None had a wrong `complete`, a forged row or a lost reading. The rate has stopped falling, and each run still brings a kind that the others lacked.

| Seeds of the last two runs | Rule | What is known |
|---|---|---|
| 2000485, 2000495, 2003006, 2003936, 1900079, 1900170, 1900176, 1900593 | Readings arrive again | Not traced. Earlier ones were long subregions with fast sensors after a flood, or sparse ones whose chain had broken. 1900176 still lacks a quarter of its readings |
| 2000889, 2001975 | The answer covers the query's window, and in 2001975 its watermark is within `lag` | Both have a wrong control clock and a wrong storage clock. The window, which the answer states, was 3 s ahead or 8 s behind. Not traced further |
| 2000904 | No silence alarm without silent sensors | A slow clock that was slewed right took the date 90 s ahead. Fixed: no silence is judged by a date that neither storage nor the sensors vouch for |
| 1900583 | Labels return | A replica raised an alarm about the other and was then removed, so nobody could end it. Fixed |
| 2001392 | Confirmed actions are kept | Both control disks were wiped within a second, while the subregion's three holders were cut off. By its faults those were the only two disks with the action, so the rule is probably what is wrong. It was left |
| 2002371 | Labels return | A sensor's second version leaves a part `suspect` at the end. Not traced |
| 2000930 | Labels return | A node has two copies at the end, after three attackers. Not traced |
| 2002197 | Old readings expire | Not traced. Both control processes had been dead for most of the storm |

Of the run before, 1802737 refills a narrow link too slowly, and in 1803338 a stream's label was 2.7 s old. Both remain.

## After the fixes of 0.4.0

At `b7758cd`, 8 of 4,000 seeds from 9300001 failed, in 5.3 million answers. None broke the rules on a wrong `complete`, a forged row or a lost reading.
Four were about [records](bugs/x-campaign-records.md) and four about [windows and recovery](bugs/x-campaign-windows.md).

## Old against new

`99ce283` and `1ffe959` ran in turn, three times each, on a quiet machine. The commands are the methods Peak and Speed of the [figures](../docs/figures.md#methods). No promise broke and no guard was missed.

| Median (worst) | `99ce283` | `1ffe959` |
|---|---|---|
| Time to surface by stream, p99, s | 0.75 (0.77) | 0.73 (0.76) |
| Wait in `calm`, p99, ms | 6.0 (6.1) | 8.3 (8.3) |
| Watermark lag of healthy parts, median, s | 2.3 (2.4) | 3.3 (3.3) |
| Cores | 2.41 (2.53) | 2.48 (2.57) |
| … of which storage; control | 1.05; 0.80 | 0.94; 0.96 |
| Memory, GB | 2.77 | 2.79 |
| The simulator, times real time | 3.5 (2.8) | 3.1 (2.9) |

## The last of 0.7.0

At `eb291dae`, **none of 2,000 seeds from 77400000 failed**, and none had a false alarm. They drew 53,801 faults and attackers of 100 kinds, and checked 2.6 million answers, 2.6 million stream labels, 694 million rows and 15 million receipts.
The fixes that landed after that commit were not in it. A run from 77300000 at `298ba622` was stopped after about 200 seeds, before it gave its result.

At `9e69fbe6`, which has those fixes, **1 of 400 seeds from 77500000 failed.** Seed 77500059 fails at `298ba622` too. It enrols a spare, and then loses the only control disk and both storage disks before any is refilled. A reading of that spare was then neither a row nor a gap, in a `gaps-explained` part.
Those four faults alone show it, since no store is left that knows of the enrolment. It is beyond what the promises cover, and is a known issue with a test.

Seed 930299, a stall of all storage, [is mended](resends-once.md).

Seed 770116 failed at `298ba622`, with 8 of 151 recent readings missing, where 7 may be. Nearly all were of one subregion with 30 sensors and 12% of reports lost, which eight captured sensors had flooded three minutes before.
A relay's budget covers five minutes, so some there still refused first sendings, at 60 to 90% of it. The seed passes now, but only because the draws have moved. It stays a known issue.

### The hurricane

`levee sim hurricane --subregions 9 --set layout=small --set rate=1 --for 12h`, with seeds 77401 to 77404, at the same commit:

| Verdict | Of the four seeds |
|---|---|
| Promises | None broke, in 1.5 million answers |
| Guards | All seven held in each |
| Readings of surviving sensors | None is missing |
| Floods | Alarmed in all 8 subregions, at most 2 s after a rule was met |
| Time to surface with a link: p99; the worst minute | 0.57; 3.8 s at worst |
| The same behind a node that is out: p99; the worst reading | 9.7 s; 13 s, but **277 s** in seed 77402, which is not traced |
| Needless asks | **Missed:** 2 or 3 of 69 to 73, nearly all for water that returns |
| Level memory | **Missed:** the largest storage node has 0.9 MB in the end, against 0.7 or 0.8 by halfway. Control is level at under 7.2 MB |

The storage node grows while the outages last, to 1.0 MB, and is level for the last three hours. It does the same at `298ba622`, in seed 77401.
