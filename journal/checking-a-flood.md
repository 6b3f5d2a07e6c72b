# A check that keeps up with a flood

## The problem

In a flood, the check took over four minutes for a run of twelve. Each answer's 30,000 rows were put together as text again, decoded, and matched with readings that lie all over memory.
A stream of everything alarming moved half of its rows at each change. The recording took three bytes for every row, which at 500 answers a second is 94 GB in 35 minutes before compression.
Yet only 633 rows a second are new in a shard.

## Options

| Design | Outcome |
|---|---|
| Check zones side by side, and merge | Not built. Each checker needs all the truth, and [it is less strict](cheaper-load.md#the-check) |
| Record and check equal chunks of rows once | Not built. Varied queries have 230 thresholds, so their chunks seldom recur |
| Predict each phrase from the one before | Not built. Each row would wait for memory to find the next |
| **Shelves.** The recording's writer and reader both keep each subregion's recent rows in order, and a body is runs along them | A row is hashed, and decoded only when it is new |
| **Marks.** A column beside the readings has what it takes to match a row | A row that has been returned before costs no visit to its reading |
| **A stream's sum by subregion** | A change moves one subregion's rows |
| **All cores** for matching an answer's parts, and for asking whether each danger still stands | Neither changes what another part reads. Verdicts follow in order, on one core |

## What each gains

The run was `levee bench flood --subregions 48 --rate 50` for 9 m 41 s: 30,712 answers, 24,366 stream labels and 548 million rows. Its recording was converted to shelves, so every build checked the same answers.
They ran in turn on six cores, while other work kept the rest of the machine busy.

| | Wall, s | CPU, s | The answers' recording, MB |
|---|--:|--:|--:|
| Before | 71, 77 | 135, 150 | 69 |
| Marks, and sums by subregion | 41 | 80 | 69 |
| And shelves | 28, 29 | 46, 47 | 20 |
| And all cores, deeper queues of decoded entries, and each subregion's rules worked out once | 21, 22 | 46, 48 | 20 |

Recording an answer of about 27,000 rows took 1.0 ms, and 2.5 ms on cores that were busy (`BenchmarkRecordingAFloodsAnswer`). Over a third of it is hashing and finding the ends of rows.

At 200 subregions, twelve minutes had 41,285 answers, 30,671 labels and 1.66 billion rows. The check took 52 and 69 s, and 1.4 GB. The recording was 86 MB, and the truth 440 MB. The load took 0.3 cores.
That run had 50 queries a second, 21 streams, 2 consoles and 3 lists a second. 500 queries a second, 35 minutes and 1,000 subregions were not run.

## It is as strict

One in 250 of the truth's readings was then removed, moved, changed or doubled. The old check and the new each found 3,148,101 breaches of eight rules, with the same examples and the same figures.

## A zone's check of the national center

At full size that took 15 minutes in each of 25 zones. I profiled one zone of 40 subregions on the first 200 MB of the streams of a flood of 1,000, once before and once after, on busy cores. The truth of that run was gone, so every row of the zone counted as forged. Both builds gave the same counts and examples.

| CPU, s | Before | After | By |
|---|--:|--:|---|
| Decoding, on one core | 44 | 12 | An event's entries are stored as an answer's are, and not as JSON |
| Adding up the events | 5.2 | 1.7 | A zone keeps only the parts that its sensors can reach. The zone that has a part adds it up, and each still adds up any entry that is in no part |
| All | 59 | 23 | |

The center's overviews and answers were not in that profile.

## What stands in the way

By a profile before the last step, about 30% of the CPU decodes JSON: streams' events, on one core, and the truth. Matching a row takes 14 ns, which is mostly reading 80 bytes from memory.
A label of a stream matches all its rows again, although few have changed. That is over half of the time spent on parts, and grows with the levee. Streams beyond the first 16 of each sort are still only measured.

## Wrong guesses

- I took rows for nearly all of the cost. Once they were cheap, the looks at alarms were a quarter of the judge. Each look also parsed every rule's places again for every subregion, which grew with the square of the levee.
- The recording stored the API's own type for an answer. A new field for control processes, which gob cannot encode, stopped every load until it stored only what a client gets.
