# Telling water from an attacker

## The problem

At 99ce283, with no attacker, a flood that put 95% of pressures over the limit raised a misbehaviour alarm in eight runs of eight. Wet boils did it less often,
and after a power cut an honest primary was accused of refusing readings. The [ten quiet days](false-alarms.md#ten-days) had met no flood deeper than two thirds, no boil and no narrow link.

So a study came first: `levee study floods`. The old detector raised 29 false alarms in 200 flooded subregion-hours, and the target was 1.

## The causes

The router was made to say why it gave up on each first sending, over 15 minutes of four flooded subregions.

| Flood | Alarming first sendings | Given up in a jam | Ordinary ones | Given up in a jam |
|---|--:|--:|--:|--:|
| Half | 5,062 | 9 | 18,820 | 2 |
| 95% | 9,774 | 123 | 14,108 | 3 |

An urgent report gives up on a hop after one pair of tries, and a jammed sensor tries only two hops. So the radio does know what a reading says, which the comparison assumed it did not.
That also answers the open question of why [alarming readings travel worse](false-alarms.md#sensors-that-walk-into-a-flood). Recorded runs showed three more causes.

| Cause | Example |
|---|---|
| Fast sensors, where urgent reports suffer most | 8.4% lost against 2.5%. An attack by 40 relays shows 10% against 0.4% |
| A boil is narrower than a cell, and has its own water and path | 13% against 1%, at a subregion's edge |
| An honest relay leads into a dead end. Sensors that are not heard owe nothing, so the weather soon looks fine | 116 of 116 hand-overs lost |

## Options

The detector's inputs were recorded and replayed, which is ten times as fast as simulating. Tuning used 1,200 floods from seed 10000 (2,064 hours, 281 old alarms) and 48 attacks a row.

- **A larger leeway everywhere.** Honest ratios reach 5, and a leeway of 3 halves what a drop is worth in a flood of a half. Not built.
- **A leeway from the ordinary readings' loss.** `masking` spends spare budget on ordinary reports, and lifts that loss to 2% itself. Not built.
- **Learn each subregion's own excess.** An attacker who comes with the flood would be learnt. Not built.
- **Make urgent reports as patient as ordinary ones.** It would delay them, which matters more. Not built.
- **Echoes.** An ordinary reading that arrived and is sent again has missed its receipt. That was 5 to 9% where fast sensors' excess was large, and 0.6 to 1.2% under attack. Built, with load and patchiness.

| Step | False alarms in tuning | What it cost |
|---|--:|---|
| Echoes, load and patchiness | 17 in 1,410 hours | Little. Most that remained took an hour to build up |
| A toll on every bet, and dead ends | not counted | On a satellite link, 40 relays in seepage went from 83% by drop 15 to none: late receipts echo too |
| Echoes capped by the ordinary loss | 26, against 9 without the cap | Not kept |
| Echoes scaled by the load and gauged by cell too. The toll only on standing bets, and by load | 5 | Satellite back to 75% |
| A dead end is told by readings that never arrive, not by lost first sendings | 7, before its least count went from 6 to 3 | The first rule let `masking` switch the relay test off for five minutes |

The third and fourth rows replayed only the runs in which the old detector had alarmed.

## Refusal

The primary was well, but an hour behind with its copy of the neighbour's log, so it could not adopt. A broken link was meant to show as ordinary readings left behind. In a flood nearly all of those
carry an alarming digest and were not watched, so no evidence of a bad link was taken for a good one. A dense flood on `storm-cellular` did the same with no outage.

The fallback, two notes that the primary's radio took the reading, was unsound too: the end-to-end storm loses a report after its link ack. Now a link is in doubt after an outage and in a flood, and a primary in doubt
is accused only if it logs no alarming reading at all. Asking storage how far its copies are would be exact, but a captured node could say anything.

## Result

Fresh seeds at 02aaf00, beside the old detector in the same build.

| | Old | New |
|---|--:|--:|
| False alarms in 200 flooded subregion-hours | 29 (168 in 1,140) | 0.69 (7 in 2,033) |
| Of 180 attacks in seepage, alarmed by drop 15 | 174 | 174 |
| Of 180 in a flood of a half, by drop 25 | 167 | 166 |
| Median drop, 40 relays: a boil; a flood on a satellite link | 13; 14 | 19; 24 |
| … a flood of 95% | 19 | 58 |
| … a flood among fast sensors | 17 | 153, and 6 of 15 unnoticed in half an hour |

The last rows are the price: there an honest radio gives the same counts. The interval of the first row, 0.28 to 1.42, includes the target.

## Wrong guesses

- That the relay test's pace in a flood could double, from 12 nats a minute to 24. It raised no more false alarms in tuning, but a test of a 40 s jam failed, and the test was right. It is 16.
- That one toll would do for all weather. It hid 40 relays in a flood of the end-to-end storm, 3 alarms in 14 attacks where there had been 14. It now falls as loss rises.
- That the campaign would find these faults once it drew deep floods. Its networks are too small to strain: 400 seeds raised nothing on the old logic, until some got long paths and fast sensors.

## The routing changed, and the figure did not hold

The 0.69 was measured before the new link, [the fringe](fringe.md) and [the trains](trains.md). Each of those was checked against masking attacks, and none against floods without an attacker. Then 11 of 4,000 campaign seeds
accused somebody, and the study was run again at `37f517c`: 20 false alarms in 593 flooded subregion-hours, or 6.75 in 200.

Its twelve failing seeds were replayed at earlier commits. They were picked at the last one, so the first row is flattered, but so is the second.

| Commit | Has | False alarms |
|---|---|--:|
| `04eeebe` | The new link | 6 |
| `f451cab` | Routing for a fringe too | 20 |
| `37f517c` | The trains too | 20 |

So the routing brought most of it. Which of its three changes did, and why first sendings of alarming readings now fare worse than ordinary ones, was [traced later](fair-evidence.md). It stays because without it a flood in which every pressure is alarming
takes 61 s to surface. Any change to routing needs this study beside it.

Seeds 650519 and 650627, both outages, still raise a silence alarm about subregion 0 while its sensors are reporting.
