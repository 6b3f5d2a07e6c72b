# An instrument's limit has steps

## The problem

A limit's alarm asked once. A river that was acknowledged 10 cm over its limit could rise by metres, and ask only at the reminder.

## How wide a step is

| Option | Verdict |
|---|---|
| Half the limit, as for a danger | A pressure counts from zero, but a level from any datum. That is 2.25 m for a limit of 4.5 m, 206 m for a lake at 412 m, and nothing for a limit of 0 |
| A share of the way from the usual value to the limit | It needs a history, and two replicas that have read different parts of that would disagree |
| Each doubling of the excess | It needs no unit, but asks at 1, 2, 4 and 8 cm, and then not between 2 and 4 m |
| A key in the declaration | It would still need a default |
| **25 cm for a length, and otherwise a tenth of the limit** | Kept. A unit is any word, so a length that is spelled in some other way gets the tenth |

These were weighed by reasoning, and only the last was built. A cell has 74 steps, which a small limit would soon use up. So each is a tenth wider than the one before.

## Why a step can fall

A danger goes by its third worst sensor. An instrument has only itself, so one reading of 999 would have hidden every true rise until the alarm closed.
So the step follows the worst reading of the last ten minutes, and falls once that is two steps lower and has been acknowledged. A second tide then asks too.
The two limits have a cell each, or a dry sensor's -99 would hide a flood for those ten minutes.

Waves ask only as they pass their highest of ten minutes. `TestWaterThatHoversAsksAtMostTenTimesInTenMinutes` has waves of up to a metre, read every 10 s.

On real processes, a gauge with a limit of 4.5 m read ten values from 4.6 to 6.5 m while replicas were killed, restarted and wiped. It asked at 4.6, 4.8, 5.1 and 6.5 m, and at no other.

## What is stored

A finding's `Level` and `Cells`, and a Raise's `Eased`, which other kinds of alarm already store. No field is new.
