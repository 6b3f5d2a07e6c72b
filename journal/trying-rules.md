# Trying rules on the past

## The problem

A limit could only be judged by applying it and waiting for a storm. A query counts the readings beyond it, but not the shares, lengths and windows that make an alarm.

## Where it runs

| Option | Against it |
|---|---|
| In the command, over an export | A month of 16 subregions is 274 million readings to fetch, and the console could not do it |
| A second watch, fed the past in order | The watch looks at every subregion every second, and its state is bound up with the office log, clears and reminders |
| **In the shard, by `Rule.Spells`, as late alarms are** | It must end each rule and group the spells itself |

What it takes to end a rule moved from the watch into `danger.Tallies`, so both call it. Cells and blocks are joined by the code that joins an alarm's.

## Not reading everything

A plain query for the values that the rules count comes first, an hour at a time. It uses the index, and gives the label and the gaps, so a trial has no code of its own for either. A window with fewer such readings than a rule's count cannot meet it, and is never read.

For the default rules on a month of 16 subregions, that took 14.6 s at first. Most of it went to rules that dead sensors held for weeks. Calm must last 30 s, so a trial now looks every 30 s until it sees some, and takes 4.3 s.

A `rise` counts every value. A sliding bound on the slope rules out most windows, and took three days of 16 subregions from 29 s to 11 s. Readings are still all decoded.

## Against the alarms that were really raised

Each of eight stories is played twice: with the rules, and with one that is never met. A trial in the second run must give the first run's alarms. With 20 seeds, half of them in a storm's radio, there were 220.

| | Alarms |
|---|--:|
| Same subregions and level, and opened within 6 s | 220 |
| Also the same close, rules and peak | 212 |
| Still open at the end, with another peak. A trial stops at the watermark | 6 |
| Closed 6.1 s apart | 1 |
| One of four rules was met in the present only | 1 |

The present judges a window before all its readings have come, so a share at the very edge of a rule can go either way.
