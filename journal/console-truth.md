# A console that does not mislead

## The problem

The console was tried in Chromium through `docs/storm-night.yaml`. Every figure on it was correct, and several gave the wrong idea, because each
answered a slightly different question from the one that its words asked.

| It said | It meant | Now |
|---|---|---|
| The boil rises by 5.1 kPa a minute, and the flood by 13.5 | The mean of 500 m, of which the boil is 70 | The rise of the readings at the alarm's `km` |
| A sensor's latest reading is 128 kPa, and rising | Its latest *within the query's bounds*. It had fallen to 68 | The sensor has a query of its own, with no bounds |
| 106.8 kPa, "and 1 more place" | The newer alarm. The other stood at 149.7 | Each danger has a headline, by level and then by peak |
| 104.0 kPa at the top of a report, and 108.9 below | The series ends at the watermark, and the alarm's peak does not | Every peak on the page comes from both sources |
| 56 of 398 readings are over the limit | They were, minutes ago | The counts are dated, and the newest finding speaks |

## The rise

The boil gains 35 kPa a minute at its centre. On the running cluster the alarm says 31.5: the place that it names includes the boil's flanks, and
two minutes of least squares include some calm. Fewer than 20 readings at the place give no rise. Ten would have suited a narrow boil, but with
readings that scatter by about 13 kPa, three standard errors are then 21 kPa a minute, and the alarm keeps the highest of many looks.

A sensor's own rate is that between its last two readings, and both are shown. A fit over the window calls 60, 110, 100 rising.

## An alarm that silence holds open

The sentence about silent slots was being recorded all along. Nobody saw it, because an alarm took its words from the finding with the highest
peak, and only one of its rules is renewed at a time. So a rule that was last raised at the crest spoke for good.

| Option | Verdict |
|---|---|
| Say so wherever a silence alarm overlaps the danger | Not built. A few lone sensors hold a rule open without raising such an alarm |
| Renew when no rule is met and slots are silent | Built first. When every sensor drowns, that holds only in the window's last seconds, and a window with no reading is never recorded, since a fast clock sees the same |
| Renew when most slots are silent, and again when what is heard is calm | Chosen. "While it lasts, that silence holds the alarm open" is true whether or not another rule is met |

While storage is out nothing is renewed at all, which is why the counts carry their time as well.

## Late alarms

A late alarm's history always ends, so the page at first called its danger over. But it ends where the backlog does, which says nothing of the water since.
