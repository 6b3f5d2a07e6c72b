# Packs: a cheap backlog

## The problem

With no fault at all, the backlog behind a thin place never drained. After 30 minutes of campaign seed 1900176 without its faults, 2,102 readings over two minutes old were in no log, and the number grew by 5,000 an hour.
After an hour without power, the outage's own window took 40 minutes to be `complete` with no threshold.

[The earlier entry](draining-a-backlog.md) blamed the relays' budget, and expected that a denser format would change logs and proofs. Both were wrong. A reading cost a busy relay 433 bytes, of which a fifth was payload.
The backlog paid that full price, was shed first, and got 2% of the airtime.

## The format

A rider is 13 bytes, against a floor of 12 for a reading with its own tag and position. One tag for a whole pack would bring that to 5, but each reading could then be proved only with its pack, in every log and proof.

| Choice | Taken | Why |
|---|---|---|
| Marking a pack | Nothing: riders follow the head's tag | A report shows its own length. Relays read a pack's header as they always did |
| A rider's attempt | From the head's tag, with the top bit set | It takes no byte, makes each ride a new report, and lets a primary see riders in a neighbour's log |
| The receipt | The XOR of the reports' own | It needs a backup's share for the exact bytes of each. No message between processes changes |
| Which backup | The head's, for its riders too | A sensor could try every mix of two backups, but one lying backup would then spoil nearly every pack |
| Riders from other subregions | None | They would need a receipt of their own. Packs to the nearest holder meet the targets without |
| Witness records | Only the wanted ones, later, four to a report | In a flood they outweigh the readings. Keeping each with its own report would have undone the gain |

Convoys are gone, since a pack does their job in one frame.

## Loss by length

Loss that ignores length would flatter a full frame. Errors between bursts and in the fringe now grow with length beyond 68 bytes, a little over the mean report's frame in `storm`, which is 64.
Shorter frames keep the configured loss. A pure bit error rate would have spared link acks five sixths of theirs, and so flattered everything else. With the first version of packs, this took seed 1900176 from 167 missing readings to 262 in 20 minutes.

## Thin places

Packs alone were not enough. These runs have real sensors and radio, and storage that only gives receipts. The figures are readings over two minutes old that no node has, after 20 minutes. Runs differ by half from one draw to the next.

| | 1900176 | 1900170 |
|---|--:|--:|
| Packs alone | 262 | 213 |
| … a longer or shorter pace, or packs of two frames | No change | No change |
| … first tries up to 88% of the budget; 92% | 134; 29 | 66; 52 |
| … tired relays mark receipts, and their sensors make no quick resends | 97 | 90 |
| … a lower limit for resends | 198 | 107 |
| … 88%, and no detours for receipts at tired relays | 255 | 12 |
| … 88%, and marks | 28 | 0 |
| As chosen, after 40 minutes | 0 to 1 | 0 |

The campaign asks for more: at most 5% of the last two minutes missing, three minutes after a flood. That failed for another reason. A relay spent five minutes' budget in three and then refused everything, so all the sensors behind it lost two or three periods at once.
These are the missing slots in full campaign runs with different draws of the sensors' dice. About 34 fail. Each row adds to the one above.

| | 1900176 | 1900170 |
|---|---|---|
| First tries to 88%, and marks | 78 | 50 |
| Riders while briefly unheard, a meter of 30 slices, one fork of a report | 23 26 35 38 | 4 52 56 61 |
| Lone first tries keep to a pace | 22 28 29 29 | 22 27 29 31 |
| The same on a later commit, with first tries to 91% | 38 70 18 | 30 39 60 |
| A relay marks as soon as it refuses resends | 17 30 30 33 34 40 | 19 20 21 26 39 41 |
| Packs keep to a looser pace | 24 28 29 30 33 35 | 25 25 26 28 28 34 |
| One sending in place of two behind a mark (chosen) | 21 23 23 23 25 28 | 19 20 23 25 27 29 |

What failed:

- **A tight pace for all first tries.** It refused them in short bursts, and fast sensors' readings by the watermark fell to 97.7%. The pace must lie above that of resends.
- **First tries to a flat 88%.** With a tiny budget the sensor's own traffic ate the rest, and alarming readings known in time fell from 96.7% to 94.8% over twelve seeds. The reserve is now 800 bytes below the flood's limit, and they are at 99.3%.
- **Fewer witness records behind a tired relay.** It helped about as much as the last row, but readings with two witnesses fell from 98.9% to 95.7%. It is in the history as "Carry few witness records behind a tired relay".
- **Shorter hops,** and **a cap on old riders.** Neither helped.
- **Resting after every custody note.** Readings that lacked only a receipt then left at 110 an hour. Only a note for readings that no node had now begins a rest.

Over 24 hours, 1900176 had 1 reading outstanding halfway and 2 at the end, and 1900170 had 3 and 0. Packs cure loss, and not lateness. In seed 1900176, 94.5% of readings arrive by the watermark, against 90.8% with packs alone. With no budget at all, its busiest relays would send for 1.4% of the time, and a fifth of their hops fail.

### Seed 1900176 still fails now and then

The saved scenario passed as chosen, with 23 slots missing, and later failed with 35 where 33 are allowed. The commit that flipped it is "Gather readings only while the primary is surely dead".
With only its stricter condition for gathering taken back, 24 are missing. That looked like a regression, and is none. These are 16 draws of the radio's backoffs, the saved one among them, with the same layout, faults and floods. Each figure is for the worse kind of reading.

| | Missing slots | Mean | Runs that fail |
|---|---|--:|--:|
| As chosen ("Pace packs too, and make no quick resends behind a tired relay") | 19 21 21 23 23 24 29 30 31 31 34 36 38 38 43 54 | 31 | 6 |
| With the later commits | 11 14 21 21 22 24 25 28 28 31 32 33 33 33 35 44 | 27 | 2 |
| The same with twice the transmit budget, on the two draws that fail | 2 3 | | 0 |

The first two rows differ by no more than chance, since draws have a standard deviation of 9. So the six draws that the design was chosen on, 21 to 28, overstated its margin. The condition stays: taking it back would only draw again.

The cause is the budget, and needs no flood or fault. With neither, 93.7% to 94.9% of this layout's readings arrive by the watermark over six draws, and 99.3% to 99.9% with twice the budget. A cure must make a reading cheaper for those relays, and none was tried beyond those above.
`TestKnownIssueReadingsComeLateBehindAThinPlace` holds that share against the 99% that is wanted with a fringe, so no draw flips it.

## Outages

These are for the default density in a storm, with a third of the pressures alarming. Times are from the repair, and as a share of the outage.

| Without power | `complete` above 80 kPa | With no threshold | Busiest sensor's airtime |
|---|--:|--:|--:|
| 1 hour, before packs; five nodes of eleven | 14.5 min (0.24) | 40 min (0.67) | |
| 1 hour, `levee study days power`, the first version | 7.9 min (0.13) | 10.3 min (0.17) | 0.66% |
| 1 hour, as it is now, with the detours round dead nodes | 5.3 min (0.09) | 7.8 min (0.13) | 0.85% |
| 12 hours, with a flood only from the last hour on | 38 min (0.05) | 90 min (0.12) | 0.87% |
| 12 hours, three nodes of three, with storage that only gives receipts | 71 min (0.10) | 108 min (0.15) | 0.78% |

The drain does not hold up fresh readings. In the first minute after the repair 94% of them arrive by the watermark, since a sensor only probes until its first receipt. After that all do. Fewer riders or a slower drain changed neither figure.

`levee study floods` gave no false alarm in 53 flooded subregion-hours. That is too few to confirm the bound of one in 200.

## A receipt from the control center

After a cut of the links, the primary holds the whole backlog already, and each reading crosses the air again only to earn its receipt. This was designed and not built.

Storage cannot check a tag, so only the control center can say that a slot's true reading is on two holders. It would tag, under the sensor's own key, a run of periods in which that holds for every slot. The primary would send that back with the receipt for the sensor's next report: 14 bytes.
The sensor would release all that it has in the run. The control center would need to know for each sensor which rows rest on batches that a second holder has, which it now knows only by the log.

It would save the drain and nothing else. With packs, 12 hours without power and their drain cost the busiest sensor 0.3 days of battery, which bounds the gain at under a day for each day cut off. That does not pay for a second kind of receipt, in which a mistake loses readings for good.
