# Alarms as cells, in service

## The problem

[The gate](cells-gate.md) showed that fixed cells can replace [the rule for asking again](asking-again.md). It left out late readings, replicas that differ, edited rules, silence and all that earlier releases have stored.
Merging had to go too. An alarm that could reach into any shard made each list, action and notice depend on all of them.

## The design

Whether a rule is met, and when it has ceased, are judged as before. A rule's Raise and End are the same stored events. A Raise now also has its cells and their steps, and the **home** of its alarm: a block and a second.
A subregion's events replay into rows of cells, and the episodes with one home are an alarm. So an alarm is still a function of the set of events, and replicas need no consensus.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is stored? | The old events, with cells added | A record for each row. Doubts, sealing and withdrawals all read episodes, and would have had two sources |
| Who gives the id? | The writer of the first Raise, from its block and a grain of 5 s | Working it out from the episodes. A late record could then change it |
| Two replicas give two ids | The episode has both, and `includes` names the later | Two alarms, as first planned. One subregion's trouble would have asked twice |
| An alarm that is open at the upgrade | It goes on under its old id, and its cells ask once more | Opening it anew and closing the old. A receiver would have heard `closed` about a flood that stands |
| A redrawn block | Its trouble is handed over to a new alarm, and asks | Keeping the old alarm, which would then lie in two districts |
| A step for readings with no place | A cell of its own for the subregion, which asks nothing if all the others are open and one is at that step | Always asking. Each repair in the hurricane then asked twice more |
| A silence's step | Its silent sensors in threes | Shares. Three more that drown among 46 are no further share, and are a breach |
| A silence that eases | A new generation that asks nothing, once half are heard again | None. Living sensors that were once unheard would hide a drowning for good |

**The last is near to a fourth case,** but it asks nobody: it only lets steps fall. So does the wait behind a failing path, below.

## Figures

One commit against its parent, on seeds that had not been seen. All but the first are in virtual time.

| Figure | Before | After | Method |
|---|--:|--:|---|
| Cores to judge 200 flooded subregions | 0.045 | 0.010 to 0.016 | `BenchmarkJudgingByAge`, from 10 to 35 minutes, on a busy machine. "Before" is [the earlier run](running-tallies.md) |
| … with 4% of readings late | 0.09 | 0.029 to 0.050 | The same, in two runs |
| … with 60% late | 0.16 | 0.045 to **0.061** | The same. The target is 0.05 |
| Asks in 12 hours of the hurricane | 111; 105 | 70; 67 | 9 small subregions, seeds 9301 and 9302 |
| … that are needless: returns, or in doubt | 25; 22 | 3; 3 | |
| … that are reminders | 21; 21 | 33; 33 | Silences now remind too |
| Delay from a rule being met to its alarm there | 0 s | 0 s | |
| Looks at which a danger of the surge asks | 64, 58, 55, 58 | 54, 56, 47, 60 | 20 subregions of 60 sensors, seeds 9301 to 9304, a look every 2 s |
| … counting each alarm that asks | 66, 58, 55, 59 | 85, 81, 74, 91 | Each of its subregions is a district, and so a block |
| … at the busiest desk, in ten minutes | 24 to 30 | 8 to 10 | Before, the flood was one alarm for all desks |
| Time until each of its 37 subregions with a danger has an alarm | | The same, or one look later for one | |
| A flood of 33%, from its start to its alarm: median; slowest; needless alarms | 8.0; 14.4 s; 0 | The same | `levee study danger --subregions 40` |
| False misbehaviour alarms in 11 flooded hours | 0 | 0 | `levee study floods`, one seed |
| Masking subregions of the surge that alarm, of 50 | 32 | 28 | 25 seeds. The detector reads no alarm, and ten seeds of `masking` give the very same figures |
| Runs of the study of drowning that alarm with nobody dead, of 40 | 3 | 4 | Two seeds. All say "unheard" |
| Drownings in a deep flood that take over 80 s to ask, of 24 | 2 | 3 | Eight seeds. The slowest took 201 s, and now 271 |
| Bytes of heap for a past alarm, in its log and the index | 3,163 | **3,365** | 10,000 acknowledged outages |
| Lines in `alarm`, `cell`, `danger` and `watch`, without tests | 11,963 | 10,030 | |

## Wrong guesses

- **Behind a failing path, only sensors that had stayed unheard for five minutes counted towards a step.** That stopped the living from asking as they came and went, and every test passed.
  The study then showed nine tenths of a subregion drowning under such an alarm, which asked after 235 s. A loss that is half as large again as the cells have shown now counts at once, and that run takes 41 s.
- **One range of km for an alarm.** Two boils at the ends of a block read as one danger of 10 km. The text now names each length.
- **The code would be much smaller.** `danger` lost two fifths, but `alarm` is as large as it was. It must still replay the merging and numbering of stored alarms, and most of `watch` is about silence and backlogs, which stay.

## What was given up

A second flood at the same step waits for the reminder, if an outage or dead sensors have kept its cells from closing. At first a lasting boil did so too, until [cells closed one by one](calm-cells.md). Three lying sensors in one cell can hide that cell's growth. Both are [known issues](../docs/known-issues.md), with tests.

A control process's memory [still grows with past alarms](bugs/past-alarms-stay-in-memory.md).
