# Counting a late first sending as lost

## The problem

The detector counted a first sending as arrived however late it was. So 40 relays that held alarming reports for 1.5 s raised no alarm in 10 runs of 10, and did the harm of relays that drop them: a time to surface of 2.0 s at p99 in a flood, against 2.2 s.

## Which clock

| Option | Verdict |
|---|---|
| When the control center reads it | Not built. Storage's batches, the backhaul and an overload would all count against relays |
| Storage logs when it heard each report | Not built. It changes the stored format, and rests on a server's clock, and on a process that may stall |
| A first sending is late if its resend is logged first | Not built alone. Ordinary readings are resent seconds later than alarming ones, so the comparison would be unfair |
| **The order of the log** | Built. A report was heard after the slots of the readings before it in its chain. Nothing new is stored or sent |

The detector takes the second newest of those slots, since one captured sensor can send 3 s early. That understates an age by about 0.6 s with 200 sensors, and by more with fewer.
The deadline on that measure is 400 ms, and for each hop 15 ms and half a wake interval. An alarming reading must also have been resent, so a sensor's slow clock or two early neighbours blame nobody.

Honest first sendings past the deadline, before the lanes were spread, from one run of 15 or 30 minutes each. The last column adds 1.5 s to each alarming one.

| Weather | Alarming | Ordinary | Holds of 1.5 s that miss it |
|---|--:|--:|--:|
| Seepage | 0.21% | 0.35% | 98% |
| 95% flood | 0.21% | 1.04% | 99% |
| 50% flood, storm-cellular | 0.16% | 0.57% | 99% |
| Long layout | 0.54% | 0.50% | 98% |
| 400 sensors; 80 sensors | 0.20%; 0.29% | 1.38%; 0.26% | 100%; 58% |
| 30% of frames lost | 2.0% | 8.4% | 88% |

## Who held it

All the relays after a holder carry the sending too, and their notes would move the blame to the last of them. A time in each note would have changed the format. Instead a relay takes no note of a first sending that is already late.
The notes then end at the holder as they do at a dropper, and the rules against framing apply unchanged. The primary is never charged with a delay.

## What was found

`levee study masking`'s cases with attacks cut to 10 minutes, seeds 2001 to 2010, in the frames storm. Each cell is the runs that alarmed by the 25th held or dropped sending, and the median. The loss of the end-to-end storm is unchanged.

| Relays; water | Hold for 1.5 s | Drop | Drop, before both changes |
|---|--:|--:|--:|
| 3; seepage | **7 of 10**; 16 | 10; 7 | 10; 6 |
| 12; seepage | 10; 16 | 10; 7 | 10; 8 |
| 40; seepage | 10; 14 | 10; 9 | 10; 10 |
| 3; flood | 9; 19 | 37 of 40; 15 | 36 of 40; 17 |
| 40; flood | 10; 15 | 36 of 40; 17 | 40 of 40; 15 |
| 40; flood, storm-cellular | 8; 18 | 9; 17 | |
| 3; 95% flood | 4; 28 | 5; 25 | 3; 31 |
| 12; boil | **5 of 12**; 33 | 11 of 12; 18 | 8 of 12; 18 |
| 3; seepage, end-to-end storm* | **0**; never | 8; 13 | |
| 40; seepage, end-to-end storm* | 0; 61 | 0; 48 | |

\* These, and the next paragraph, are from before ordinary readings got their extra wake interval.

Twelve relays that hold for 4 s, 1 s and 0.5 s raised an alarm in 8, 8 and 0 runs of 8, at medians of 15 and 31. Three that hold, rove and lie raised none in 8 runs, and three such that drop raised 4.
In the table's first eight rows, 2 of 316 names for holders were of honest relays. Forty holders that lie got 6 honest ones among 26 names, and forty droppers that lie 7 among 53.
On real processes, 12 holders in one of four flooded subregions raised an alarm about 40 s after they began, and the others had none. That was one run.

"Drop" and "hold" were both measured with [the lanes spread](bugs/honest-flood-accused-in-an-outage.md). That change alone finds no holder, and takes 40 droppers in a flood from 40 runs to 38.

**False alarms: none.** That is in 77 flooded hours of `levee study floods --seed 670000`, 28 of them with an outage; 55 of a 95% flood, 12 of them on storm-cellular; and 12 seeds of `levee campaign --overload`.
The relay test's stakes were raised 300-fold for these runs, and the comparison stayed 4.6 nats short or more. So few hours rule out only a gross fault. The stakes and the allowance are unchanged.

## Wrong guesses

- **That readings alone would do.** Where few are alarming, most of a dropper's evidence is its couriers' reports, which bear no time. They are now timed from the reading's slot, if that was sent only once, since then no later plea asked for one.
  Relays cannot time them, so they raise an alarm and name nobody. With them in the relay test, 3 holders were found in 7 runs, and not 4.
- **That one deadline suits both kinds.** Ordinary reports are slower by design, and their lateness raised the weather from 0.5% to 0.8%. Forty droppers in a flood then alarmed by drop 25 in 34 runs of 40. One more wake interval for ordinary ones gave 36, with 0.58% of them lost or late against 0.32% of alarming ones.
- **That a log is read in order.** Only a chain is. A backlog that a new chain had passed would have counted as late, by the backhaul's fault.

## What stands in the way

Only about 6 in 10 held couriers count, since the rest are about readings that were resent. The others pass for deliveries. A byte with its start in each courier's report and resend would close that gap, at the price of a new format.
Lateness shares one test with loss, so the end-to-end storm hides it, though honest lateness is rare there. A comparison of lateness alone would find those holders. It needs a share of the allowance, and was not tried.
