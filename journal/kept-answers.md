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
