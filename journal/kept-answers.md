# Keeping what was known

A window that was `unavailable` with 20 readings at an evacuation was `complete` with 48 a minute later, and an inquiry could see only that.

## What to keep

| Option | Size | |
|---|---|---|
| A proof, with its evidence | About 1 MB for the manual's 15,403 reports | Not built. The example query's took 1.2 to 2.3 s, so hundreds at once could not be timely |
| The answer's JSON | 92 B a reading | A bound of 256 KiB would cut a flood of two subregions |
| The answer in columns, compressed (chosen) | 3.4 to 5 B a reading | It rests on the Authority's signature alone |

Packing 2,000 readings takes 0.7 ms and gives 9 KB; 32,000 take 10 ms and give 108 KB. Cutting 400,000 to their highest 30,000 takes 240 ms: thinned rows pack half as well.

A cut answer lies under `excerpt` in its file. With a mere flag, a program would still read `complete` beside a short list.

## Where

Only the last of these was built. The others were judged by arithmetic.

| Option | |
|---|---|
| Whole, in an office log | It would outlast every control disk. But 256 KiB takes 33 s at 64 kbit/s, in the ordered stream that confirms actions, and every start reads that log |
| On the replicas of one shard | An alarm has no one shard, and a dead shard would hide its answers |
| On every control process, with the signed head in an office log (chosen) | The head is about 500 B, and has the label and counts. Any process answers from its own disk, and any shard's backup has them all |

The price is that losing every control disk leaves only the heads, and the backups. A start also still reads each head, as it does each action.

Stores compare digests by year, month, day, hour and minute. Level ones take one request and one difference seven, at any age. A cursor was the first idea, but an old disk can pass for a level one by its cursor.

On three nodes over `cellular`, all links together carried 4.2 and 9.3 KB for each plain note, and 8.9 and 8.5 KB for each with an answer. That includes their usual traffic, whose swings hide the cost.

## When

The action does not wait, so its process can die after confirming it and before it has the answer. Taking one at the next start would pass off what was learnt since. So a second process is told as the action begins, takes its own answer,
and keeps that only if the first gives none. In two runs of the `decisions` drill, that saved 5 answers over 6 wipes. After 10 s nothing is taken.

`go run ./bench/kept`, on 40 small subregions in two shards, all on two cores and tmpfs. Medians of three runs each, in turn:

| | Before | With answers |
|---|---|---|
| One acknowledgement | 8.8, 8.2, 7.6 ms | 21.4, 9.4, 10.2 ms |
| 500 at once | 0.92, 1.23, 1.12 s | 1.55, 1.13, 1.56 s |
| The last of their answers | | 4.0, 3.3, 4.1 s |

So the two queries do take CPU from the action where cores are short.

## Wrong guesses

- The proofs' check for times finer than a millisecond refused a file whose operator's comment began with such a time.
- `levee actions` would have failed on a wrong clock, since its new request was refused where the log is served.

## Tried by a model that had not written it

All on two cores and tmpfs, beside other networks, so the figures are rough.

| Trial | Result |
|---|---|
| Removing a replica, moving a lone one, and salvaging | [Each lost answers](bugs/last-copy-of-a-kept-answer.md) |
| A late danger whose peak is over a day old (read in the code) | Its answer covered only the last day. It now covers the peak's |
| Clocks off by 6 s to 40 days; twins wiped in turn; both moved; a store of 0.4.0 | None was lost. Old actions name no answer |
| About 30 edited or swapped files | No false answer passed. A byte order mark was refused, and now passes. `verify` cannot notice that a file is gone from a directory |
| A start with 3,000 answers, and with 20,000 | 0.3 s of CPU, and 0.4 to 0.65 s. Ready in about 2 s either way |
| 16 idle control processes, with 1,800 answers | Comparing had none of the 98 samples in a profile of one. Each sends one request in 5 s, so it does not grow with the square |
| 1,000 notes there | 23 ms of control CPU each in all, and 46 ms with an answer. Its copies do grow with the processes |
| 500 notes in 2 s about a flood, on one shard | All kept. Of 500 about the whole levee's pressure, 8 were not |
| 400 acknowledgements at once on the 16, whose cores were 90% busy before | Sent to one process, all were kept. By the Go client, 21 to 135 were, in four tries, and in one the client gave up on an action too |

The last is left. A process that is short of CPU holds queries back so that readings come first, and these are queries. Exempting them could cost a flood's readings, since one may list 500,000 rows.
