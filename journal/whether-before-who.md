# Asking whether anything is dropped, before asking who

## The problem

The [test over sets of relays](sequential-test.md) pays about 5 nats for each culprit and stops at five, and it [paced itself](false-alarms.md) to
4 nats a minute in a flood. With the same budget, 40 relays got 92 to 126 drops in a flood, and 30 under a moving front raised no alarm in six attacks.

## The limit, worked out first

A subregion has 400 readings a minute: 20 alarming in seepage and 100 in a flood. The budget is 16 drops a minute. One false alarm a day among
200 subregions costs about 15 nats for a test that may start at any loss. What one drop is worth depends on what is known of the weather:

| Known | A drop is worth | Seepage | Flood |
|---|---|--:|--:|
| The rate of loss, *p* | KL(attack, *p*) over the share dropped | 2.5 nats at 0.5%, 0.6 at 12% | the same |
| Nothing, but that loss ignores values | ln(1/*f*) at most, where *f* is the share of readings that are alarming | 3.0 | 1.4 |

The second row needs no estimate, and survives any burst. It leaves a flood 11 first sendings at best, before resends and latency.

## Options

**Ordinary readings that travel as alarming ones do.** Measured before building: on the sleeping radio, with no attacker, first sendings were lost at these rates.

| Storm | Ordinary | Alarming | Couriers |
|---|--:|--:|--:|
| frames, seepage | 0.49% | 0.46% | 0.31% |
| frames, flood | 0.46% | 0.31% | 0 of 185 |
| frames, long, seepage | 6.5% | 3.5% | 3.5% |
| end-to-end, seepage | 12.6% | 10.9% | 7.5% |

In these storms alarming readings fare no worse, so every ordinary reading is already a control, at no cost. Decoys at one in twenty would have given 19 controls
a minute in place of 380. Not built. Overhearing was ruled out on paper: a sleeping neighbour is not listening.

**A bet against the gauged rate, for the whole subregion.** It is the sharper test on paper. But it is only as good as the gauge, and twelve false
alarms had come from that. Not built.

**A bet on which sendings were lost, given how many.** Built. In cells of 8 s and a quarter of a subregion, the split is hypergeometric.

## Steps

`masking`, tuning seeds 1 to 24 or as many as had been recorded by then, so 10 to 24 attacks a cell. Each figure is the median drop, and the share alarmed by drop 25.
All but the first row replay recorded logs. The first three were not landed as they stand.

| Change | Flood, 3 relays | Flood, 40 | End-to-end, 12 | End-to-end, 40 |
|---|--:|--:|--:|--:|
| First version: leeway 25%, half the allowance saved for one kind of surge | 28, 37% | 17, 81% | 26, 43% | 69, 0% |
| Lost couriers known by their own notes. Stakes graded by the surge, over four windows, from 6 h of savings | 16, 72% | 14, 90% | 23, 70% | 46, 10% |
| Leeway 10%, 2 h of savings, teams of 8, no slower pace in a flood | 13, 100% | 14, 95% | 23, 65% | 36, 26% |
| Pace of 12 nats a minute in a flood, fewer starts searched (833ef65) | 13, 95% | 14, 95% | 22, 71% | 36, 27% |
| Leeway for [water](false-alarms.md#the-comparison-assumed-too-much) (6f4dc25) | 13, 95% | 15, 95% | 22, 61% | 46, 4% |
| Sendings counted where they set out (8ff5852) | 14, 95% | 14, 100% | 23, 61% | 45, 0% |

- **Couriers are most of the evidence.** `masking` drops three couriers' reports for each reading, so relays now note those too. With that, three relays
  in the end-to-end storm are found by drop 11 at the median, where it was 19. But a courier's report that arrives would clear a relay that drops
  only readings, so each hypothesis says whether it counts them.
- **A courier that is lost twice was invisible.** Couriers seemed to be lost less than readings in the end-to-end storm, 7.5% against 12%, because
  a burst takes both their sendings. The courier's own note shows those, a period late. Waiting for it would cost four drops, so the late rounds are played on a copy meanwhile.
- **`masking` spoils the controls.** With budget to spare it drops ordinary reports that carry an alarming digest, a third of them in seepage. One comparison
  leaves those out. In a flood that leaves hardly any, so the other keeps them.
- **Savings buy back what conditioning throws away.** The bet ignores that total loss has jumped sixfold. But the stake may follow the total, so most of the allowance
  is saved and spent on surges. That is worth up to 6 nats, and an attacker can drain it first by dropping ordinary readings.
  Six hours of savings would be a nat better than two. Two were kept because a purse starts full, and a short run should not flatter itself.
- **Counting all ordinary readings as the couriers' controls** moved the last column from 36 to 33. Not kept.

## Wrong guesses

- That the couriers' comparison would carry the end-to-end storm. On paper it gave a median of 22 drops for 40 relays, and it measured 36 before the leeway for water.
- That 95% on the tuning seeds would hold for three relays in a flood. Sixty fresh ones gave 85%.
- That 139 subregion-hours of heavy floods, with no false alarm at ten times the allowance, showed the test to be sound. They had no quiet subregion in them.

## What limits the end-to-end storm

With many relays the budget is spent on a fifth of all urgent reports, so their loss goes from 12% to 30%. Knowing the 12% exactly, and every courier's fate at once, that is
9 nats a minute, or 1.4 a counted drop. A threshold of 15 is then reached by drop 11 on average, and by drop 20 in 95% of attacks. So the target is within the limit, but only just, and only for a
test that trusts its gauge. The comparison keeps about half of that information, the leeway takes a third of the rest, and late notes cost four drops.
