# Twelve false alarms that the bound did not prevent

## The problem

The detector's bound assumes that each hand-over's odds are right given all that came before. Four runs of foul weather on one machine, 80 subregion-hours,
were quiet. The first large run was not: at d745442, 2.37 network-days gave 12 false alarms, or 5.1 a day (2.6 to 8.8).

Eight of them were replayed, with the router saying why it gave up on each alarming reading.

| Cases | Where | What happened |
|--:|---|---|
| 6 | Floods with two thirds of pressure readings alarming | Relays ran short of budget, or a last hop could not reach storage. One to three relays that led there lost 8 to 33 readings within a minute or two |
| 2 | The long layout, seepage, sensors at 2 to 5 m/s | A few relays lost several readings in a row, some further on for want of a route and some for no recorded cause |

The gauge measures loss by where a report starts, and these were troubles of one path. That is what comparing with ordinary reports
through the same relay would have cancelled, an idea [dropped earlier](evidence-of-drops.md) as too thin.

## Options

- **A higher threshold.** On a tenth of the runs, thresholds 4.6, 9.2 and 13.8 nats lower gave 4, 30 and 190 alarms, so a factor of seven costs 4.6 nats,
  or three drops. Detection had none to spare. Not built.
- **Sample the readings in a flood.** An attacker who knows the protocol drops the others. Not built.
- **Treat any loss soon after another as a burst.** By arithmetic it costs an eighth of the evidence in the long layout. Not built.
- **Pace the evidence, more slowly the more readings there are.** It costs next to nothing under seepage. Built.
- **Excuse a relay when a later sensor confirms the sending.** Its own word is still worth nothing, and the confirmer's is capped. Built.

With both, at 3f7176f, none of the 12 recurs. Those seeds were used for tuning and prove little. Fresh ones gave 1 in 6.7 days: seed 11124, where one
relay lost seven readings in 90 s. It has not been looked into.
The hardest case for detection, the end-to-end storm in the long layout, went from 8 of 12 attacks found by drop 25 to 10 of 12, which is noise.

The first plan ran the large study once, at the end. An early look took three tenths of its computing and left time for this fix.
It also left the final run short of the ten days planned. Four more, from seed 50000 at 7405c78, took 60 core-hours and gave no false alarm.

## The comparison assumed too much

The [comparison](whether-before-who.md) is exact if loss ignores values within a cell. It passed 139 subregion-hours of floods on one machine. The first large run, at f8a0a76, was stopped after
209 runs: 29 false alarms in 0.87 days.

| Cases | Test | What happened |
|--:|---|---|
| 27 | Comparison | Mostly quiet subregions, over half an hour or more. Loss rises with the share of alarming readings in each 100 m. With 20 pressure sensors there, one alarming reading adds 1.5% to the loss at its own place, where the usual is 0.5%. A cell is larger than that and begins at another time |
| 2 | Relays | The long layout, with bursts of 30 s. In the one that was replayed in full, each reading sent its resends and couriers into one dead end, and all counted |

The giveaway was that ordinary reports which carried an alarming digest were also lost 1.2 to 1.5 times as often as the others in their cells.

- **Smaller cells** would not line up with the water, and would leave few controls. Not built.
- **A fixed leeway** of 1.5% would make a flood's drop worth 0.6 nats in place of 1.1. Not built.
- **A leeway that follows from how rare alarming readings are.** If all loss came from water, the excess would be one part in the number of alarming sensors within 100 m. That is large
  where a drop is worth much anyway, and a tenth in a flood. Built. Counting them over two minutes lagged behind a front (82% by drop 25, from 100%), so the nearest 32 s count too (91%).
- **One reading counts for 4.5 nats** against a relay, with its resends and couriers. Built.

Of 14 of those runs that were recorded and replayed, one alarms again, with 30 times the allowance.

## Sensors that walk into a flood

The second large run, at 6f4dc25, was stopped after 511 runs: 7 false alarms in 2.1 days, all by the comparison. Six were in a subregion beside a flood, and the seventh beside seepage.

A first sending was counted where its sensor had been a period before, since that is known even if nothing arrives. A sensor that had walked into the flood brought an alarming reading and the flood's loss into
the quiet subregion's cells. It is now counted where it set out, whenever a resend or a witness says so (8ff5852). Replayed, none of the seven recurs, even with 30 times the allowance. Those seeds were used for the fix and prove little.

Two things were left open.

- **The ten days.** Two stopped runs had used much of the computing, and no machines could be had for a third. The ten days came later: see below.
  Each large run found a cause that the one before had hidden, so there may be another.
- **Alarming readings can travel worse.** In seeds 70214 and 70222, a seepage subregion lost about 3% of its alarming first sendings and couriers for an hour, against 1% of ordinary ones. That is beyond the leeway, and both
  alarm with 30 times the allowance. The cause was not found; four urgent reports that set out at once may collide. So [doing without decoys](whether-before-who.md#options) may have been wrong. A leeway of 2.5 times in seepage would cover it, and by arithmetic
  would lose the target of 15 drops.

## Ten days

A [quicker simulator](simulation-speed.md) brought the ten days from 100 core-hours to about 60. Seeds 300000 to 302399 ran at 8ed8362: 1,932 on fifteen machines, and the rest on one
when the computing ran out, so that no long run was left out. They gave 6 false alarms, 0.6 a day. After the first 2.2 days there had been 3, and the target looked lost. I let it run: a third
fix would have left no computing to measure it with.

| Seed | Alarming readings lost | Ordinary ones | Over |
|---|---|---|---|
| 300117 | 138 of 433 | 13% | 90 minutes |
| 301433 | 108 of 1,375 | 1.1% | 74 minutes |
| 300998 | 53 of 1,008 | 1.2% | 68 minutes |
| 300421 | 25 of 424, with couriers | 1.1% | 56 minutes |
| 300678 | 21 of 293 | 3.7% | 30 minutes |
| 300356 | 18 of 53 | 8% | 1 minute |

None was replayed. Five built up over half an hour or more, which fits the worry above that alarming readings can travel worse. The sixth looks like one relay that led into a jam. So the rate is under
the allowance by measurement, and not because the odds are right: these losses are far beyond what the model gives honest luck. A higher threshold would therefore help little.

The attacks were run again on new seeds, 60 for each row. In a flood, "by drop 25" had been 85%, 95% and 95% with 3, 12 and 40 relays; it was now 95%, 93% and 98%, with the same detector. That is how much
60 attacks can tell. `mask-quietly` had seemed all but invisible, at 1 alarm in 36; with 3 relays in light seepage it is found in 9 of 15.
