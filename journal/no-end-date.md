# Periods past 2²⁴

## The problem

A period had 24 bits, so every sensor stopped after 16 years at 30 s, or 194 days at 1 s. A network that was backdated to just before that showed it, and its only alarm blamed clocks.
A hundred years at 1 s take 32 bits.

## Options

| Option | Frame | Why not |
|---|--:|---|
| A fourth byte | 1 B more | Every hop pays for it |
| Let the counter wrap, and take the lap that is nearest to the hearer's clock | The same | A report's bytes would no longer name its slot. Logs, proofs and salvage would each need a trusted date, a wrong clock could spoil a reading, and a receipt, which is over the bytes' hash, would be good again a lap later |
| Give the period the subregion's high byte | The same | Chosen |

A sensor is never more than 30 subregions from its home, so the low byte is enough to name one. Bit 7 of the first byte marks that *wide* form, and a report has only one form that parses. The tag,
the id and so the receipt are over the bytes, and cover the whole period with no change. A replayed report is its old row. Only the third option was built.

## Where else a period or a time had too few bits

| Place | Now |
|---|---|
| `roster.Period`, 31 bits | 63. Keys on disk had 32 already, so `MaxPeriods` is 4,000,000,000 |
| `PeriodStart(MaxPeriods)` would overflow a `Time` at 30 s | The end is 126 years at every period, and later periods count as the end |
| A digest's tag. Beacons and trains send 3 and 12 bits, and the hearer fills in the rest | Its message gains the fourth byte, unless that is 0 |
| A stamp took 15 bits of its train's number, and so was good again after 36 hours | It is over a hash with the whole number |
| A statement's rows | A list of runs, each with its fourth byte, unless that is 0 for all |
| The log's index | Unchanged: its keys have the byte that its rows lack |
| A track's fixes, which had seven spare bits where eight were needed | One of them says that a ninth byte follows |
| A revocation stored 2²⁴ for "no slot yet" | That is read as today's `MaxPeriods`. One that really begins there excuses from the next slot |

Nothing about a period below 2²⁴ changed its bytes, so no store needs a migration. Tests hold the bytes that 0.4.0 made.

The last row was not expected. Had it been missed, a revoked sensor's date would have been 2²⁴ for good, on every network that had ever revoked one.

## Checks

`TestAnOldNetworkWorksAsANewOneDoes` simulates networks that pass 2²⁴, 3 × 2²⁴ and 2³¹, with a backlog, a cheat, restarts, sealing and proofs. It passed at 238 × 2²⁴, in the last year, too. 2³² cannot be reached.

On real processes, 0.4.0 ran a network that was backdated to 100 s before its end, revoked a sensor and saved a proof. The new build took it over, and crossed 2²⁴ with every storage node down and the sensors' process killed.
That outage's window became `complete`, and the proofs of both builds verified.

Scenario files still take times of ten years at most, so only `sim.Options.Age` reaches these ages.
