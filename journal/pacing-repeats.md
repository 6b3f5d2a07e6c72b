# Room for first tries

## The problem

27 of 4,000 campaign seeds still lacked over 5% of their readings four minutes after the last fault. Most had 140 fast sensors in 500 m, and a flood.
I counted the airtime by kind of frame. In seed 1402447, in percent of the budget's rate, for the mean sensor:

| Minute | First tries | Couriers | Ordinary resends | Alarming resends | Backlog | Receipts | Trains | Budget used, median | Arrived in time |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 18 | 4 | 7 | 9 | 0 | 11 | 0 | 10% | 95% |
| 2, one node without power | 16 | 13 | 11 | 60 | 5 | 0 | 12 | 55% | 41% |
| 5, all nodes up | 10 | 2 | 2 | 14 | 3 | 1 | 2 | 78% | 40% |
| 7, the flood is over | 10 | 0 | 5 | 0 | 12 | 6 | 0 | 45% | 84% |

The shedding order only looked at five minutes' total. Repeats spent it in a minute or two, and alarming ones went on to 95%, past the 80% at which ordinary first tries were refused.
When a burst left the window, the backlog took its place.

## Options

*Missing* is the campaign's figure, as a mean over 16 of the failing seeds. The old code had about 7.5%. Differences under 0.3 mean nothing.

| | Missing | Notes |
|---|--:|---|
| One leaky bucket at 65% of the budget's rate, 4% deeper for each rank of repeat. Beacons tell its level, and that costs a relay a price | 1.6% | At 55%, 3.1; at 75%, 1.1 |
| … a repeat is never offered to a relay that refuses it | 0.9% | At 70%, 0.7 |
| A pace and a burst for each rank, over every stretch of the window | 0.6 to 1.3% | By the limits. Later attempts need no ranks of their own |
| … with alarming repeats always ahead of ordinary first tries | 0.9% | 76% in time over the whole run |
| … only until urgent frames have a quarter of the budget (chosen) | 0.6% | 80% in time |

The leaky bucket was as good on those seeds, and simpler. But it gives no credit for an idle past, and sensors take turns near storage. With one primary out it made 30 readings late where the old code
made 2, and in the long layout it starved the one relay that bridged a thin stretch. Testing every stretch of the window says just what is wanted: a repeat may go if a steady pace is left for every window that has begun.

With first tries always ahead of alarming resends, a tight budget surfaced 92% of alarming readings, where a test demands 95%. So a few alarming readings go before everything, and only a flood's are paced.

Couriers are shed before they start, and not on the way. The detector counts their first tries, so a relay that refused them would look like an attacker.

## What did not help

Receipts' detours cost nearly as much as the receipts, so I guessed that stale positions were the root. They were not, or these did not reach it. On the first row's 1.6%:

| | Missing |
|---|--:|
| A receipt takes its detour at once if the next hop seems to have left | 1.7% |
| Doubt about a neighbour's position grows with its speed | 1.7% |
| Dead reckoning stops at the levee's edges | 1.9% |
| In a flood every resend waits for its receipt | 1.8% |
| Failover ranks below other resends | 1.8 to 2.0% |

## What I removed and had to put back

- **Refusing resends towards a node that answers nothing.** I thought that the pace covered it. Without it the air round a dead node jams, and 4 to 10 readings were late in each run of the failover test. With it, 0 or 1.
- **Pleas while nobody answers.** A lone victim's readings are known only by them.
- **The rule for jams.** The budget does not bind there, so no pace can replace it. With 360 sensors in 300 m, always on, the new code came back from a dead radio sooner, let the backlog go, and jammed again in six seeds of eight.
  Couriers kept that jam going. With none in a jam, and the backlog's pace shared among a crowd, all eight recover: 88% arrive in time in the first minute, against 75%.

## Going quiet

There were three schedules for a sensor that nobody answers, and a limit on the reading with which the outage began. They are now one, in which backups are probed less often the longer the silence lasts.

Trains later had every report give way to them at a pressed relay that nobody answers. Under a tight budget that left 90% of alarming readings known, over 16 runs. Sparing all first tries mended that, but
in a deep flood the trains then starved: 93% came out from 6 to 19 subregions away, where 99.9% had, and a promise was broken. Alarming readings are now spared only outside a flood, which gives both.

## The result

Of the 27 seeds, 23 pass, and the mean missing fell from 7.5% to 1.3%. In the deep flood of seed 600227, with every node up, 95% of readings reach a node within 18 s, against 79%.

The other four lose readings with no fault and no flood too, so they are not this problem:

| Seeds | Network | In time without faults: before; after |
|---|---|--:|
| 1400357, 1403885 | Fast sensors, `tree` routing and `plain` records. The busiest relays are near their budget in calm weather | 85 and 91%; 91 and 95% |
| 1403160, 1403316 | 20 or 30 sensors in a subregion, and under a third of the budget used. I suspect voids that greedy routing cannot get round, but did not trace them | 98.4 and 97.8%; 98.3 and 97.5% |

The small loss in the last row comes from refusing futile resends at idle relays too. Refusing them only under pressure gave 98.3 and 97.8%, and kept the gain in failover.
It was not committed, since the test in which a tenth of the relays drop alarms then failed: two readings met a dropper on each of 18 sendings. The old code has two such readings in another of eight seeds, so that weakness is still to be mended.

These seeds lie near the 5% line, and any change reshuffles them: a few commits later 1402675 failed too.

Of 900 fresh seeds, one failed this rule, and it is worse than before. Seed 1700126 lacks 10 to 23% of its readings, where the old code lacked 5%. Over a tenth of its sensors reach the radio's own limit, though they shed at 98%,
and then acknowledge nothing, so their neighbours spend more on retries and trains. I did not find what takes them there. Pacing a sensor's own alarming resends did not help, and nor did removing the seed's restarts.
