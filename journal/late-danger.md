# Danger that is found late

## The problem

Rules were tried on one window, the one that ended at the process's own time. Four scenarios showed what that missed.

| Scenario | Result | Cause |
|---|---|---|
| Control is cut off for 10 minutes, and a flood passes | No alarm, and a report that said all was accounted for | No window was tried twice |
| One clock is slewed right, or all are fast for 10 s | Both replicas mute | The process's time ran ahead and could not go back. Its records then told the twin that a later window had been judged |
| A subregion of 12 sensors among ones of 200 | No alarm at 58% | Counts came from the mean subregion |
| A boil on a border | Each half below the count | Lengths stopped at the border |

The checker passed the first and third. It asked only about the present, and only by the rules that the server itself stated.

## Judging by arrival

The ledger lists the periods that have gained a reading, in the same write as the pages. The monitor takes a period off the list once it is due, and tries every
window that holds it. A cursor that follows the clock would have been less code, but readings come in any order, and it would have missed the ones behind it.

Sealed segments are not listed. Whoever sealed them had judged them, and an empty disk would otherwise decode 35 days a second time. The unsealed hours are judged again after such a loss, so old
windows use the rules of their own time: today's stricter rule would have raised alarms for the whole afternoon.

Hindsight sees a little more than the present did, since the newest readings of any window are still on their way. A slow flood would often have been called late by a few seconds. So a window under a minute old
opens an ordinary alarm, and an alarm speaks for the two minutes before it. Those two minutes first counted from the window that opened the alarm. Campaign seeds 175 and 258 then had a short flood with no alarm
within two minutes of it, and they now count from the record.

## What a late alarm is

| Option | Against |
|---|---|
| Events dated back to the danger | Episodes are numbered in order of time, so ids that operators had seen would change |
| An ordinary episode, opened and closed at once | A backlog that comes in pieces asks once for each piece, and a closed alarm is on nobody's screen |
| A kind of its own, grouped by when the danger was, and open until acknowledged | Chosen. It joins an ordinary alarm if their times overlap |

These were weighed on paper, and only the last was built.

A backlog brings alarming readings first, and a share is of the readings heard. Seepage of 10% would then look like 100%, and an alarm cannot be taken back. Waiting for the whole backlog could take half an hour. So a
window counts at once if it is met even among the usual number of readings, and otherwise waits until the backlog stops. A flood of a third meets the warning that way; only its level may wait.

Each late reading at first set off a look at up to 20 minutes of windows, and in a wet flood they trickle in all the time. That took 11.1 s of the 39.4 s of CPU in the first
half hour of seed 600038 of the flood study. A docket now rests after each pass, for 10 s a look and 30 s at most, and the same run takes 3.3 s of 31.2 s. Periods stay listed while it rests, so none goes unjudged.
A rest after every look would have slowed a long backlog tenfold.

## A time that has run ahead

I first tried to keep the keeper's time from ever being early. It cannot be done: from inside one process, every server stepping an hour ahead looks exactly like a pause of an hour. Letting that time go back would
hang every timer. So there are two: `Now` for waits, and `Date` for what is held against readings. The same early time had also raised "drowned sensors" in every subregion, and would have dated orders ahead.

Creeping clocks in the campaign found more. In 5 of 240 seeds a process answered with a clock over 3 s fast. The sensors' word overruled storage until the clock had crept a further 2 s, that sum began again each round,
and a step of over 2 s between reviews was put down to storage. Their word now lapses after 1 s of creep over two rounds, and never overrules an error that their own delays allow. One seed remained: its links were so full
that no probe was answered. A process cannot see its clock creep then, so the checker allows it in answers that have an `unavailable` part.

While all the servers are fast, answers still bear their time. Holding the verdict until a timely report arrives would cover a brief error, but would delay every return from a pause. It was not built.

## The checker

It now tries every past window on a 5 s grid, and has one rule of its own for the default rules: half a subregion's usual pressures. On the code of `99ce283` it reports 960 breaches for the passing flood, 115 for the slewed clock,
738 about danger for the shared time source and 93 for the small subregion. It reports none about danger now.

The campaign also found a crash in the border code before it was merged: a neighbour's segment has digests of sensors that the ledger does not follow.

## A gap newer than `lag`

The watermark is set before the probes, on the ground that evidence only grows. But the subregions that a silent slot is charged to can grow too. A late digest of the slot before replaces an exact position
by a whole subregion, from whose edge the neighbour is within reach. Keeping the older position as well would have changed what proofs recompute. Instead the watermark stops at any slot that follows a silent one. On
the sparse satellite levee, seeds 2 to 5 went from 52, 1, 5 and 11 breaches to none, with the same median lag.
