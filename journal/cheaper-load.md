# A load that keeps up with a crowd

## The problem

In [the hurricane at full size](hurricane-full-size.md) the load filled ten cores at 3,000 queries a second, and sent 9.8 s late at p99. Its stream reader starved with it, so the run could not tell the system's faults from the load's.

Each query's goroutine decoded its own answer, so thousands of them stood in the run queue ahead of the sender and the streams. By `perf`, in an outage of 15 of 48 subregions, 38% of the load was decoding JSON, 23% encoding it again as gob, and 7% compressing that.

## Options

These are for that outage's answers, which have 1,000 gaps and 900 rows in 315 KB on average. Just reading one from the socket takes 0.07 ms. The machine was shared, and the same work took up to 1.6 times as long from one run to the next.

| Design | To record an answer | The whole load at 300 a second | |
|---|--:|--:|---|
| Decode, gob, zstd | Not measured alone | 1.22 cores | |
| Read the entries directly, and record them in the packed form | 0.87 ms: a third each to read, pack and compress | 0.66 cores | `6a7652cd`, removed |
| **Do not decode.** Cut the body at its closing braces, and record each piece by its place in a table | 0.39 ms with an empty table; 0.19 ms in the run below | Not measured | `65f4c763` |

The last keeps the server's own bytes, which the check decodes. The table holds only hashes, so a checksum of each body proves the playback. `levee load` still decodes each answer for its tally, and `levee bench` does not.
I did not ask for Arrow, which would have changed the server's work.

Recorders have half the cores at most, and a query no longer counts as in flight while it waits for one. If 4 GB wait, queries fail with words that blame the load. Long bodies reuse their buffers. These were not measured apart.

## Result

A stub served 6,000 of those answers in turn, each after 300 ms. The load had two cores and ran for 8 s, old and new alternately. An answer comes four times in such a run, which flatters the table a little.

| 3,000 queries a second | Before | After |
|---|--:|--:|
| CPU for an answer, ms | 2.77, 2.54, 2.28 | 0.46, 0.40, 0.41 |
| Sent late, p99 | 9.5, 9.3, 10.0 s | 62, 44, 64 ms |
| Failed, of 23,945 | 11,251, 10,985, 8,478 | 0 |
| Memory, GB | 6.2, 6.8, 5.9 | 1.1, 0.7, 1.2 |

At 500 a second it is 2.62 and 0.99 ms, since waking threads then costs as much as the work.

In [the four-minute run](hurricane-full-size.md#the-same-in-four-minutes), with the whole network on the same eight cores, the load took 1 ms for each of 209,000 answers and 3 GB, and sent 0.4 s late at p99.
An earlier one on 80 subregions fell behind, held 12 GB and left 15,684 queries unsent. Bodies with a known length did not reuse buffers then, but that was not shown to be the cause. The load still needs cores of its own.

## The check

Recordings are decoded side by side, but one goroutine judges, and mostly waits for memory. Old and new gave the same report, byte for byte.

| Change | Gain, by shares of one profile each |
|---|---|
| A crowd of high readings is sought in flat lists of places | From 14% of the judge to 3% |
| Sensors are found by index, and a search of slots first tries where the last one ended | The map's 9% is gone. The search is no quicker that I can show |
| A part's readings are touched in a short loop first | A fifth of the judging of answers |

So the judge is about 1.5 times as quick, and no more. Dividing it by subregion would be quicker, but less strict: what one answer has shown binds later ones next door too, and a poor site's allowance is for the whole levee.

## Wrong guesses

- I took rows for the cost. A gap is 230 bytes, and cost nearly three times as much as a row.
- The quarter of an hour after a story is not all the check's. The roll call comes first, and goes on until three minutes have brought no reading. On 32 subregions it was still going after seven.
