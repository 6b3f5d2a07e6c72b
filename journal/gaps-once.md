# A gap costs once

## The problem

In [the run of a million sensors](surge-at-full-size.md) a flooded district's query took 6.1 s at p99, nearly all of it while a quarter of the links were out and as they returned.
[Counts and sheets](gaps-in-an-outage.md) spared the gateways, but a shard still made every gap for every overview and every round of a stream. Three looks at `89591982` showed where the time went.

| Look | What it showed |
|---|---|
| An answer two minutes into an outage of 16 links | 5,200 gaps. 77% were carried digests, 20% silences and 2% notes of the logs. So the carried ones matter most, and they had no shared form at all |
| A profile of that process, under a district's load | A fifth of it went on finding, counting and comparing gaps. Any report from next door ended all that a subregion had kept |
| A flooded shard on separate machines, as its links returned | The lock was never free, and for half of the time its holder was waiting for readers. Those were the streams: for each batch with an old digest, each read the whole outage again, and searched the pages for every note's place |

The last was the tail, and we had not guessed it. Reading the backlog itself was a small part of that profile.

## The limit

With 50 links out, about 170 digests are carried in a second, and as many gaps pass the watermark. That is all the news: under 1 ms of work, whoever asks.
A reader that wants a list must also be sent 280 bytes for each gap. One that wants only numbers or changes needs nothing of the other 27,000.

## The design

| Option | Verdict |
|---|---|
| Keep each phase's finished gaps, for each window and range | The totals count a slot once though three parts may list it. No sum of kept pieces gives that |
| Give up on a window of one's own, and share whole results | Labels would be older than they need be |
| **One table for each subregion that depends on no query, and a window with each answer** | Chosen. The last journal entry had ruled this out, since the feed would make gaps by itself. That is no second implementation if there is only one cutter, which ledger and feed both call |

- **A table** has the silent runs and the carried slots in order of phase. The period has 64 *beats*. News of a sensor marks its beat, and only the marked beats are looked at again. If they come out the same, the old table stays, with its text and sheets.
- **An overview or a round** gets the table as up to 16 sheets, and its window. A feed cuts only the sheets that differ, or that an end of the window has moved across.
- **The totals** keep 64 bits for each sensor's silent slots and 64 for its banded ones, where they sorted runs.
- **A part whose silence another part has as delivered** goes back to a list, so `reconcile` has no second form. That needs the sheets, so a round is now concluded after they are restored.
- **A digest that is too old to be pending** waits for its feed as it came. The feed needs it only if the window passes it before a round does.
- **Each note keeps its sensor's last place**, until its beat is marked. Queries, streams and the watch on silence share that. A denial no longer ends every view.

It replaced the lists of carried digests, the packed sheets of finished gaps, and the places that were kept with excerpts.

## What it gained

`BenchmarkOutage` and `BenchmarkAnswer`, in ms: the median and range of three runs in turn, on one core of a 32-core EPYC whose host withheld some CPU.

| A shard with 27,000 gaps | `89591982` | `73f3ff0d` |
|---|--:|--:|
| An overview for a gateway | 8.3 (7.3-10.0) | 2.5 (2.4-4.6) |
| A round of a stream of all of it | 8.3 (7.8-11.4) | 2.4 (2.1-4.9) |
| An answer with 14,600 gaps, as JSON | 4.2 (3.8-4.7) | 1.8 (1.6-1.8) |

Those gains are the tables', sheets' and totals' together, since none works without the others. About half of what is left goes on rows, and the rest is 20 to 40 ns for each gap.
The benchmarks have no notes and no backlog, so they do not show the last two changes. These profiles do. They are from different machines, and the first had a harsher return, so read them as shares and not as a ratio.

| As 50 links return, for 15 s | `89591982`, on a machine of its own | `c6d525d1`, on 7 shared cores |
|---|--:|--:|
| Feeds reading their news | 15% | 1.8% |
| Searching for notes' places | 13% | 1.7% |
| The lock's holder waits for readers | 0.49 of the time | 0.13 to 0.17 |
| The lock is held | All the time | 0.65 to 0.69 |
| Cores | 2.6 | 1.7 to 2.0 |

In that second run the two replicas took 0.94 and 0.78 cores in the flood alone, and 1.39 and 0.91 with the links out. [Its other figures](flooded-shard-again.md) are void.

**A national answer's rows** came one subregion to a question, three at a time: 1,700 round trips in a row. A question now has about 8,000 rows, and eight are under way.
Through a gateway, 2.05 million rows of four shards then took 0.26 to 0.49 s on one machine. That has not run on many.

## What lost

| Tried | Result |
|---|---|
| [A rack of each subregion's sheets of rows](gaps-once-racks.patch), so that a round reads no page | Reading them fell from 1.2 to 0.8 s in a profile of 4.3 s, which is about 1% of a process. Not worth its 40 lines |
| In the same patch, a feed bisects its list for the sheets that its window cuts | No gain, and with the rack a round was a quarter slower in four pairs of runs. Each look then waits for the last, where a plain loop lets the processor's misses overlap |
| Writing a part's carried gaps in one go | They outgrew the piece's buffer, which became the largest source of garbage. They now go 48 at a time |

## How it is tested

`TestViewsAndSheetsChangeNoGapAsOutagesComeAndGo` lets links go and return in steps of about a second, and holds lists, counts and two streams against answers from new views.
The tests of [the last entry](gaps-in-an-outage.md) now make up tables in the place of gaps. Two planted bugs show that they notice a view or a sheet that is used too long.

## What stands in the way

| Miss | Measured | Why |
|---|---|---|
| A query waits as links return | 0.8 s at p99 over those 20 s, on 3 full cores | A node that is back counts as merely behind for one deadline, 400 ms, before queries stop waiting for its backlog. Nodes return over several seconds. Calling it unread at once was not tried |
| A count or a round still passes over every gap | 20 to 40 ns each | It is now less than the rows and probes of the same query |
| Garbage as links return | 120 to 150 MB a second, and a fifth of the process | Every stream names each of its gaps as gone. The format demands that |
| Some streams still get lists | | Those with a `sensors` list or a window of over an hour, and every note of the logs |
| Time to surface as the water returns | 24 s, once, among a million sensors | Not reproduced. In a simulation of 24 subregions that minute was like any other. It was not tried on real processes |
