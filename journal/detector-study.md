# The detector's odds, and its study

[The manual](../docs/detection.md) explains the tests. These are their constants, with the reason for each, and the runs that measured them, as of `fea7ed1`.

## The bound on false alarms

The first two tests are gamblers. Each stakes a little on a hypothesis, multiplies that by the likelihood ratio of what happens, and raises the alarm if it comes to hold 1.
If no bet is better than fair against honest luck, Ville's inequality says that the false alarms are on average no more than the stakes. All stakes come
from an allowance of **one a day** for 200 subregions or more, and less in proportion for fewer. Two hours of it can be saved, and a new network starts with that much.
So the bound holds however long the detector watches and however many readings a flood brings. It rests on the odds given to honest luck, so the rate is also [measured](#the-study).

## What routing owes the detector

Both tests hold urgent reports against ordinary ones, so honest relays must not treat them worse. Two rules in `routing/fairness.go` see to that.

| Sending | Rule |
|---|---|
| The first of an alarming reading, or of a courier's report | Where its haste fails or leads into a loop, it starts again as an ordinary sending. No sensor gives it up without every try that an ordinary one would get |
| A resend, or a courier's report | A relay that is short of budget may refuse it. For two periods after any refusal, its own reports say that it is *shedding*. Until a minute after the last such word in a subregion, neither test counts these sendings there |

A relay never refuses an alarming first sending while it carries ordinary ones, so those always count. After any change to routing, run
`go test ./internal/node/routing ./internal/node/sensor`, which checks both rules and puts the detector in three hard floods, and then [the study](#the-study).

## The comparison

A sensor heard in one period owes a first sending in the next, so the logs show which were lost. A resend or a witness shows what a lost one held, and where it set out.
Ordinary readings are the controls. An attacker can tell them from alarming ones and the weather cannot, which is why its drops show.

In each *cell*, 8 s of a quarter of a subregion, the test takes the number of losses as given and bets on how many of them were alarming. That follows a hypergeometric law,
however heavy or bursty the loss is. There are three bets, sharpest against dropping 4%, 15% and 50%, on each of two comparisons:

| Targets | Controls | Allowance | Suits |
|---|---|--:|---|
| Alarming readings | All ordinary readings | 40% | A flood |
| Those and their couriers' reports | Readings that carry no alarming digest | 30% | Seepage, where an attacker must drop three couriers to delay a reading |

A fifth of the allowance is staked as it comes. The rest is saved for a surge in all losses together, which an attack in a light storm is. That lowers the evidence needed from about 15 nats to about 10.

| Honest luck | Allowed for by |
|---|---|
| Water raises pressure and loss together, within 100 m | With *m* alarming sensors that near, alarming readings may be lost 1 + 1/*m* times as often as ordinary ones, up to 1.5 points more (3 in the long layout) |
| Urgent reports pick other relays | That ratio is at least 1.1 |
| A boil is narrower than a cell, and has its own water and path | Where alarming readings bunch in a cell's eight spots more than chance would have them, the ratio grows by 1.5 times their spots' extra wetness |
| None of this is exact, and a small error adds up over an hour | After its first 600 targets, a bet pays a toll of up to 0.008 nats for each, less under a light load or heavy loss |
| A dead end takes a reading and its couriers at once | Three of them count |
| A sensor has a bad radio, or skips sendings to feign weather or an attack | It is left out while it has lost far more than the others |

## The relay test

### Notes

A sensor that hands on an alarming reading, or a courier's first sending, notes whose radio acknowledged it. Up to six notes of 5 bytes ride in its next
report, under its tag, whatever became of the reading. Each sending has its own attempt number, so the control center sees which ones arrived.

### Odds

Each hand-over gets a chance *p* that an honest relay's sending is lost. The natural loss is that of ordinary first sendings in the whole subregion over a minute,
raised where the last 20 s or the nearest three eighths of the subregion stand out.

| Hand-over | Loss assumed |
|---|---|
| A first sending | The natural loss |
| A resend; after two sendings lost in a row; after more | At least 60%; 95%; 100%. A burst may last, and relays give a resend up sooner |
| To a relay part of the way along | The part of that loss which is still ahead, by distance, and at least half |
| For five minutes after a fifth of the ordinary readings nearby did not reach the primary by radio, resends included | 100%: honest relays may lead into a dead end |
| Any | At least 2% |

Hand-overs count only while the storage node is well, and only if the origin's own tag shows that the sending existed.

### Evidence

A hypothesis is a set of culprits, the share *q* that they drop (0.9, 0.5 or 0.2), whether they drop couriers' reports too, and the hand-over at which they
began. Each later hand-over to one of them multiplies its likelihood ratio by 1 + *q*(1/*p* − 1) if lost and by 1 − *q* if not. One relay needs about 19 nats, and each further one 3 to 5 more.
The test has 30% of the allowance, and stakes less on each hand-over as a long flood uses up its savings.

A relay that leads into a jam or a dead end loses many readings together. So a loss does not count against it if a later sensor notes that it had the sending.
One reading counts for 4.5 nats at most, with its resends and couriers. Losses count for 8 nats at once, and then for 40 a minute, or 16 in a flood.

No sensor, as accuser or as origin, supplies more than 30% of an alarm. What culprits say of each other is ignored, and a hypothesis may set any other sensor's word aside for 7.6 nats,
so an accomplice cannot clear a dropper for long. All these rules only remove evidence, so the bound stands.

## Refusal and spoils

**Refusal.** After three unanswered sendings a reading goes to a neighbouring storage node, and a healthy primary adopts it from there
within seconds. If both nodes are well and the primary has not, it is named, at 0.9. The neighbour, which could have kept the reading back, is weighed at 0.1.

An honest primary also lacks what the radio lost, if its link to that neighbour is broken or behind. So more is needed while the link is in doubt:

| The link is in doubt | The alarm also needs |
|---|---|
| For five minutes after an ordinary reading was left behind | Two sensors' notes that the primary's radio took the same reading, and no later alarming reading in its log |
| From 45 alarming readings a minute, which can fill a narrow link | The same |
| While either node is *in arrears*: after an outage, for six times its length and four hours at most | The same, and a run of lost alarming readings that the weather would give less than one time in fifty |

Each reading left behind meanwhile extends the doubt to five minutes. A control process that was away for over two minutes takes that for an outage.

**Spoils.** One false tag spoils a whole aggregate. Each block is a trial of its carrier and of every sensor in it, with the relay test's arithmetic.

## Who

Each node is honest or has one of the relay test's habits. What arrived acquits those who carried it. A loss is explained by luck, or by a culprit among those who had it last: the one
that took it and says nothing, or less likely one whose claim to have passed it on nobody confirms. A node's weight is its probability over all sets of culprits, by Gibbs
sampling, so a culprit clears the bystanders on its paths.

| Lie | Answer |
|---|---|
| Claiming to have handed a victim a sending that was lost elsewhere | A note counts only if other notes lead to it from the origin |
| Inventing sendings of one's own | All that origins alone say against a node counts for 5 nats, and 0.75 for each origin |
| Blaming one node for most of what one hands on | The accuser is charged instead |
| Vouching for an accomplice | One sensor's good word counts for 7.6 nats |

## Cost

| | With notes of couriers | Without |
|---|--:|--:|
| Radio on in `storm`: mean; busiest | 0.983%; 1.21% | 0.983%; 1.19% |
| The same in `masking` | 0.990%; 1.23% | 0.989%; 1.23% |
| Busiest transmit time in `storm`; in `masking` | 0.265%; 0.281% | 0.260%; 0.272% |
| Time to surface, p99, in `storm`; in `masking` | 0.65 s; 0.71 s | 0.67 s; 0.70 s |

Those are means of seeds 1 to 8 of `levee sim SCENARIO --subregions 10 --set queries.rate=0`, beside a build that leaves those notes out. The comparison adds nothing on the air.

The detector keeps about 100 bytes a sensor, and for each subregion its last 2,048 trials or two hours of them. It writes its bets, trials and verdicts to the control process's
disk every 20 s, and they are synced with the ledger. A restart loses about the last minute. A process with an empty disk starts afresh, and its replica keeps the evidence.

## The study

```sh
# Give each machine a --part of --parts.
levee study floods --seed 950000 --seeds 26                                      # about 2 core-hours
levee study masking --seed 500000 --seeds 15 --days 0 --json > attacks.jsonl     # about 10
levee study masking --seed 700000 --only weather --days 10 --json > part1.jsonl  # about 15 a day
levee study masking attacks.jsonl part*.jsonl --plots charts                     # the tables below
go run ./tools/plot -o journal/charts charts/*.json                                        # draws the charts that were saved
```

Each attack runs for half an hour in `levee sim`, on the middle of three subregions, with radios asleep. The captured relays are those that will spend longest beside the storage node.
*Seepage* makes 10% of that subregion's pressure readings alarming, and a *flood* half. A *front* brings that flood in at 2 m/s as the attack begins, with more loss. The *frames* storm
loses 12% of frames. The *end-to-end* storm also loses 12% of reports after link retries. A *drop* is one sending of an alarming reading, so resends count and couriers do not.

False alarms are counted in two-hour runs of ten subregions with no attacker, and weather worse than `storm`: either storm at 12 or 15%, either layout, speeds of
0.1 to 5 m/s, bursts of up to a minute, one-way links, four squalls of up to 50% loss, loss that rises with pressure, seepage, a flood in one run of four, 60 failing sensors, an outage
of 30 or 60% of a subregion, and four storage faults.

The attacks and the weather ran at commit `02aaf00`, on cloud machines of eight cores, with earlier routing and an earlier detector. The weather was stopped after 601 runs, of which 19 broke one rule each;
those that were replayed had raised a silence alarm about sensors that were reporting. No attack broke a promise. The first two rows below, and the floods, are newer.

| Target | Measured | What limits it |
|---|---|---|
| Frames storm, seepage: 95% by drop 15 | Met at `e0c39fb`: 100%, 95% and 95% with 3, 12 and 40 relays, in 60 attacks each from seed 920001 | Sixty attacks cannot tell these from a narrow miss |
| Frames storm, flood: 90% by drop 25 | At `e0c39fb`, **88%**, **88%** and 98% in a flood of a half, and 90%, 96% and 100% in one of a third. The median for 40 relays is drop 20 in a deep flood, and 32 among fast sensors | A quarter of all readings are alarming, so a drop is worth at most 1.4 nats, and about 1 in practice. Ten nats are 10 first sendings, or 16 drops with resends and delay |
| End-to-end storm, seepage: 95% by drop 25 | Met with up to 6 relays. **Missed** with 12, at 65%, and with 40, at 5% | Knowing the 12% exactly, a test could reach drop 11 on average and drop 20 in 95%. The comparison trusts no estimate and allows for water, which leaves it about a quarter of that evidence |
| 80% of named suspects are culprits, and one is named in 90% of attacks | Met: 98% of 7,946 names, and a culprit in all 840 attacks, after 21 minutes at worst | |
| At most one false alarm in 200 flooded subregion-hours | 0.8, with a 95% interval of 0.1 to 2.9: see [Floods](#floods) | The study is too small to show that the target is met |
| At most one false alarm a day | Met: 1 in 2.5 days. The 95% interval is 0.01 to 2.2 a day | Alarming readings really were lost more often than ordinary ones, beyond the leeway |
| A primary that drops before acknowledging is found within 60 s | Met in 58 of 60 attacks, within 29 s. **Missed** with one seed of the end-to-end storm, at 78 s. One that also feigns broken links took 87 s in 1 of 30 | |

### Floods

Each run has four subregions and no attacker. Water covers one to three of them for 10 minutes to two hours, at once, slowly or as a front. Each also draws a layout, a speed from 0 to 5 m/s,
either storm or a calm, and a backhaul. Every misbehaviour alarm counts, in a flooded subregion or not.

| Flood | What is drawn | Flooded subregion-hours | False alarms |
|---|---|--:|--:|
| shallow | 10 to 50% of pressures are alarming | 62 | 1 |
| deep | 66 to 99% | 67 | 0 |
| wet | 20 to 95%, and the water loses up to 50% more frames and 30% more reports | 54 | 0 |
| boils | Two, 30 to 200 m wide | 64 | 0 |
| wet boil | The same, with that loss | 65 | 1 |
| dense | 300 to 500 sensors a subregion | 54 | 0 |
| sparse | 60 to 140 | 67 | 0 |
| outage | One to three storage nodes lose power or are cut off | 65 | 0 |

That is 26 seeds from 950000 at `4b56b0f`, which raised none, and 12 from 960000 at `e0c39fb`, which raised both. In the boil, water swallowed more alarming readings than the leeway for patches allows.
The other was a run of 11 honest losses, and it named a relay. Nineteen of the runs at `4b56b0f` broke a rule, and the five that were replayed had raised false silence alarms. None did at `e0c39fb`.

### Masking

Drops and minutes until the alarm are median / 95th percentile / worst of 60 attacks, and minutes to name a culprit are median / worst.
Every attack raised an alarm.

| Storm | Water | Relays | By drop 15 | By drop 25 | Drops | Minutes | Minutes to name a culprit | Names that are culprits | Dropped readings surface: p99 / worst |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| frames | seepage | 3 | 98% | 100% | 6 / 11 / 16 | 2.6 / 6.2 / 7.4 | 2.7 / 7.4 | 99% of 181 | 1.4 s / 2.6 s |
| frames | seepage | 12 | 98% | 100% | 8 / 13 / 20 | 1.1 / 2.2 / 2.7 | 1.5 / 3.6 | 99% of 646 | 2.2 s / 2.6 s |
| frames | seepage | 40 | 93% | 100% | 9 / 17 / 19 | 0.9 / 1.6 / 2.2 | 1.8 / 4.1 | 99% of 1061 | 2.3 s / 3.6 s |
| frames | flood | 3 | 48% | 90% | 16 / 29 / 32 | 1.7 / 3.1 / 3.7 | 1.9 / 3.7 | 83% of 215 | 2.5 s / 3.9 s |
| frames | flood | 12 | 43% | 90% | 16 / 29 / 40 | 0.9 / 1.8 / 2.6 | 1.4 / 3.6 | 98% of 699 | 2.5 s / 4.4 s |
| frames | flood | 40 | 51% | 96% | 15 / 25 / 31 | 0.6 / 1.4 / 1.8 | 2.3 / 7.8 | 99% of 1254 | 2.5 s / 4.1 s |
| frames | front | 3 | 63% | 95% | 12 / 25 / 31 | 2.4 / 4.7 / 6.7 | 2.4 / 6.7 | 90% of 199 | 2.6 s / 4.3 s |
| frames | front | 12 | 48% | 93% | 16 / 26 / 36 | 2.1 / 3.4 / 4.7 | 2.2 / 4.7 | 99% of 694 | 2.6 s / 4.3 s |
| frames | front | 40 | 30% | 85% | 17 / 28 / 32 | 1.8 / 2.7 / 3.6 | 2.0 / 5.6 | 98% of 1068 | 2.6 s / 4.0 s |
| end-to-end | seepage | 1 | 100% | 100% | 6 / 10 / 13 | 8.1 / 14.5 / 20.7 | 8.1 / 20.7 | 100% of 60 | 1.8 s / 2.6 s |
| end-to-end | seepage | 3 | 95% | 98% | 9 / 14 / 27 | 4.4 / 7.5 / 10.7 | 4.4 / 10.7 | 100% of 180 | 2.2 s / 2.7 s |
| end-to-end | seepage | 6 | 66% | 98% | 14 / 22 / 28 | 3.4 / 5.5 / 6.1 | 3.4 / 6.1 | 100% of 358 | 2.1 s / 2.8 s |
| end-to-end | seepage | 12 | 10% | 65% | 24 / 34 / 40 | 3.7 / 5.5 / 6.1 | 3.7 / 6.2 | 100% of 627 | 2.3 s / 3.7 s |
| end-to-end | seepage | 40 | 1% | 5% | 41 / 65 / 74 | 6.1 / 8.8 / 12.0 | 9.2 / 21.0 | 99% of 704 | 2.3 s / 4.6 s |

![Attacks alarmed, by drops](charts/masking-drops.svg)

### Against the alternatives

The attacks are those of the last table. The other detectors watch a tenth of the weather, and count as alarming again every ten minutes while their rule holds.

| Detector | Alarm by drop 25 | False alarms | A day (95% interval) |
|---|--:|--:|--:|
| Levee, as shipped | 86% of 840 | 1 in 2.50 days | 0.4 (0.01 to 2.22) |
| Levee, allowed 100 a day | 95% of 840 | 2 in 0.26 days | 7.62 (0.92 to 28) |
| Levee, allowed 10000 a day | 99% of 840 | 593 in 0.26 days | 2259 (2081 to 2448) |
| loss threshold, 60% | 0% of 778 | 3 in 0.26 days | 11 (2.36 to 33) |
| loss threshold, 30% | 0% of 778 | 146 in 0.26 days | 556 (470 to 654) |
| loss threshold, 20% | 0% of 778 | 434 in 0.26 days | 1653 (1501 to 1816) |
| loss threshold, 14% | 21% of 831 | 2218 in 0.26 days | 8450 (8102 to 8809) |
| loss threshold, 10% | 35% of 836 | 3275 in 0.26 days | 12476 (12053 to 12911) |
| loss threshold, 2% | 52% of 840 | 4543 in 0.26 days | 17307 (16807 to 17817) |
| witness crosscheck, alarming gaps | 0% of 778 | 693 in 0.26 days | 2640 (2447 to 2844) |
| witness crosscheck, any gap | 3% of 785 | 3934 in 0.26 days | 14987 (14522 to 15462) |
| witness crosscheck, alarming, no resends | 100% of 840 | 3975 in 0.26 days | 15143 (14676 to 15621) |

![Detection against false alarms](charts/masking-detection.svg)

The loss threshold looks at a subregion's resends over five minutes, and alarms by drop 25 only where it alarms anyway. The published
crosscheck waits for a witnessed gap, which resends nearly always prevent; without resends, every natural loss is one.

### Other storms and attackers

These rows are of 15 attacks each. The study prints more. A *deep* flood makes 95% of pressures alarming, a *boil* is 60 m wide, and *fast* sensors move at 2 to 5 m/s. *Lying* is `mask-and-lie`, whose relays are picked again every two minutes, and claim to have passed on
what they dropped. *Readings only* leaves couriers alone. Framers drop nothing, and their victim should not be named.

| Attacker | Water | Storm | Alarms | Median drops | Median minutes | Culprit named | Names that are culprits |
| --- | --- | --- | --: | --: | --: | --: | --: |
| masking, 3 relays | seepage | frames, an hour in | 15 of 15 | 5 | 2.4 | 15 | 100% of 45 |
| masking, 40 relays | seepage | frames, an hour in | 15 of 15 | 11 | 1.2 | 15 | 99% of 266 |
| masking, 3 relays | flood | frames, an hour in | 15 of 15 | 18 | 2.0 | 15 | 88% of 51 |
| masking, 40 relays | flood | frames, an hour in | 15 of 15 | 17 | 0.9 | 15 | 98% of 304 |
| masking, 3 relays | seepage | frames, long | 15 of 15 | 11 | 1.7 | 15 | 83% of 54 |
| masking, 40 relays | seepage | frames, long | 15 of 15 | 13 | 1.6 | 15 | 97% of 161 |
| masking, 3 relays | flood | frames, long | 15 of 15 | 22 | 1.2 | 15 | 75% of 58 |
| masking, 40 relays | flood | frames, long | 15 of 15 | 25 | 1.3 | 9 | 82% of 29 |
| masking, 3 relays | flood | end-to-end | 15 of 15 | 28 | 2.7 | 15 | 97% of 46 |
| masking, 40 relays | flood | end-to-end | 15 of 15 | 183 | 16.2 | 2 | 100% of 2 |
| masking, 3 relays | seepage | end-to-end, long | 15 of 15 | 15 | 2.4 | 15 | 100% of 45 |
| masking, 40 relays | seepage | end-to-end, long | 15 of 15 | 54 | 6.8 | 2 | 100% of 2 |
| masking, 3 relays | a third | frames | 15 of 15 | 11 | 2.2 | 15 | 100% of 45 |
| masking, 40 relays | a third | frames | 15 of 15 | 14 | 0.7 | 15 | 99% of 331 |
| masking, 3 relays | deep | frames | 15 of 15 | 29 | 1.9 | 15 | 58% of 77 |
| masking, 40 relays | deep | frames | 15 of 15 | 58 | 3.6 | 14 | 91% of 47 |
| masking, 3 relays | boil | frames | 14 of 15 | 9 | 4.7 | 14 | 97% of 43 |
| masking, 40 relays | boil | frames | 15 of 15 | 19 | 1.5 | 15 | 100% of 223 |
| masking, 3 relays | flood | frames, fast | 15 of 15 | 20 | 2.5 | 15 | 84% of 53 |
| masking, 40 relays | flood | frames, fast | 9 of 15 | 109 | 10.4 | 8 | 87% of 24 |
| masking, 3 relays | flood | frames, satellite | 15 of 15 | 21 | 2.2 | 15 | 84% of 53 |
| masking, 40 relays | flood | frames, satellite | 15 of 15 | 24 | 1.5 | 15 | 98% of 192 |
| lying, 3 relays | seepage | frames | 15 of 15 | 7 | 3.9 | 15 | 97% of 67 |
| lying, 40 relays | seepage | frames | 15 of 15 | 9 | 0.7 | 15 | 94% of 255 |
| lying, 3 relays | flood | frames | 15 of 15 | 22 | 2.3 | 15 | 91% of 195 |
| lying, 40 relays | flood | frames | 15 of 15 | 19 | 0.9 | 15 | 95% of 64 |
| lying, 3 relays | seepage | end-to-end | 13 of 15 | 25 | 14.4 | 10 | 100% of 17 |
| lying, 40 relays | seepage | end-to-end | 15 of 15 | 33 | 4.2 | 11 | 86% of 23 |
| lying, 3 relays | flood | end-to-end | 15 of 15 | 56 | 7.1 | 14 | 97% of 47 |
| lying, 40 relays | flood | end-to-end | 15 of 15 | 178 | 14.6 | 1 | 100% of 1 |
| readings only, 3 relays | seepage | frames | 15 of 15 | 12 | 5.3 | 15 | 100% of 44 |
| readings only, 12 relays | seepage | frames | 15 of 15 | 16 | 1.8 | 15 | 100% of 153 |
| a quarter of the readings | seepage | frames | 1 of 15 | 12 | 21.6 | 1 | 100% of 1 |
| 2% blind to values | seepage | frames | 15 of 15 | 7 | 7.8 | 15 | 100% of 44 |
| vouching for each other | seepage | frames | 15 of 15 | 17 | 8.1 | 13 | 100% of 29 |
| 12 framing a relay | seepage | frames | 0 of 15 | - | - | 0 | - |
| readings only, 3 relays | seepage | end-to-end | 14 of 15 | 27 | 13.3 | 14 | 100% of 39 |
| readings only, 12 relays | seepage | end-to-end | 15 of 15 | 45 | 5.3 | 15 | 100% of 153 |
| a quarter of the readings | seepage | end-to-end | 0 of 15 | - | - | 0 | - |
| 2% blind to values | seepage | end-to-end | 13 of 15 | 18 | 20.8 | 13 | 100% of 27 |
| vouching for each other | seepage | end-to-end | 5 of 15 | 42 | 23.4 | 4 | 100% of 6 |
| 12 framing a relay | seepage | end-to-end | 14 of 15 | 0 | 11.8 | 1 | 50% of 2 |
| primary and both backups | usual | frames | 15 of 15 | 8 | 2.5 | 15 | 93% of 16 |
| spoiler of aggregates | usual | frames | 15 of 15 | 0 | 0.4 | 15 | 100% of 15 |
| primary and both backups | usual | end-to-end | 15 of 15 | 13 | 4.7 | 15 | 100% of 15 |
| spoiler of aggregates | usual | end-to-end | 15 of 15 | 0 | 0.4 | 15 | 100% of 15 |

## What goes unnoticed

`mask-quietly` roves and lies too. It knows every true value and the odds above. It drops ordinary readings and skips first sendings of its own as cover, and then drops the highest
alarming readings, with their resends and couriers, just as often as lets no bet gain. It raised an alarm in 8 attacks of 180, five of them in the first row. These are the readings that it dropped in half an hour, as a mean of 15 attacks:

| Storm | Water | Alarming readings | Dropped by 3 relays | By 12 | By 40 | Those of 40 surface: p99 / worst |
|---|---|--:|--:|--:|--:|--:|
| frames | seepage | 589 | 26 | 45 | 56 | 3.8 s / 3.9 s |
| frames | flood | 2951 | 70 | 157 | 233 | 3.5 s / 4.2 s |
| end-to-end | seepage | 589 | 38 | 67 | 88 | 3.6 s / 4.1 s |
| end-to-end | flood | 2951 | 111 | 240 | 302 | 4.4 s / 7.1 s |

So it can touch up to 15% of the alarming readings unnoticed, and delays each by a few seconds. None was lost.

![Time to surface](charts/masking-surface.svg)

These raise an alarm late or never, and their readings surface too:

| Attacker | Why |
|---|---|
| Drops packets blind to values, spread over many relays | It raises the loss of ordinary readings alike, so it is weather. A few relays that spend the same budget drop much of what they carry, and are often found |
| Drops only resends | The comparison sees first sendings only, and a resend after a loss is often lost anyway |
| Drops one chosen sensor's readings | The evidence all rests on that sensor's word. It could have doomed its own sendings |
| Stays off the paths, or sees few alarming readings | Evidence comes only with drops. With 1% of readings alarming, as in `storm`, each takes ten times as long to come |
| Is a primary that refuses only a few readings, while its link is in doubt | It looks like one that is catching up. The other tests find it if it refuses many |
| Says that it is shedding, or attacks where honest relays are | Only the first sendings of alarming readings then count. That delays the alarm most for a few relays in seepage. In the long layout and the end-to-end storm, three take about 50 drops |
| Is the primary, with both backups | No neighbour's log shows the reading, so the alarm must wait for statistics |

Captured sensors can raise an alarm about their own subregion by skipping sendings, and enough of them can say just what a dropper's honest neighbours would: in a
model, 24 get a working relay named, and 16 do not. Link addresses are not authenticated, so a suspect is an address, and a captured radio could use a neighbour's. Relays cannot tell
spoofed reports from real ones, so a flood of them can crowd out a sensor's notes about all but its own readings. A relay that is broken, and
acknowledges everything but forwards nothing, is named like a captured one. The weights come from a model whose constants are set by judgement; only the share of right names is measured.
