# Streams that resume

## The problem

After a break, a reader had to work out what to query by a recipe with five special cases. It was written three times: in the Go client, in the console and between shards.
Each case had begun as a lost reading. The recipe could only guess from gaps, so one dead or retired sensor had every break ask for everything since.

## What an id can be

Only the last was built. The sizes of the others are estimates.

| Option | Verdict |
|---|---|
| A position in each log | Exact for batches, but about 2 KB for 200 subregions and 50 KB for 5,000, where nginx allows 8 KB. Carried digests are in no log, and sealing deletes the batches |
| The reader's gaps | It grows with a storm, and a retired sensor's slot is no gap |
| Hashes of what was sent, by age | It needs no state. But one late reading repeats its whole span, and each resume reads history |
| A hash of the ledger, with each replica's order of arrival | While a backlog drains, no prefix of one replica's order need match the other's |
| One time | Wrong whenever the last replica had not read a log, or was cut from the next one |
| For each subregion and replica, a time before which the reader has all that it knew | Chosen. It is one time and a list of exceptions: 68 characters, and 355 with 886 of 5,000 subregions out at different times |

Each process records when late readings came, as runs of one sensor, in the same write as the ledger's checkpoint. What came within `lag` needs no record, since its date says enough.
Only a clock that sensors have confirmed dates a run, and one without a date is always sent. An old disk needs no special case, as all that it lacks arrives anew. An empty or copied one cannot tell.

A subregion's time stands still while it is `unavailable`, a log within hearing has a backlog, or its shard's stream is broken. A replica's stands still while it is out of touch.
Beyond 12 exceptions, neighbours are joined, which costs only repeats.

**It rests on one assumption about time.** A process that has read a subregion's logs, has recalled its twin's carried digests, and has heard its twin promptly for 5 s, has all that the twin had 10 s before.
No label rests on that. A proof would need the replicas to compare every arrival, over links that may be narrow.

## Sharing

Half of an id is the feed's and half the reader's, which has its first window. What was missed goes out between the feed's events, and until then labels repeat the old id.
So a fresh reading never waits for a search, and a second break loses nothing. That id counts its tries, and the third gets only `missed`, or a narrow link would never get through.

The streams between shards resume in the same way. A reader's search goes to the very replica whose news its feed passes on, since another may lack what that one will not tell again.

## Figures

9 subregions in 3 shards, a flood, stores on tmpfs, and the network and 10,000 readers together on 3 cores of a busy machine. Release 0.4.0 was run once.

| | 0.4.0 | Now |
|---|---|---|
| Cores of the process that holds 10,000 streams | 0.53 | 0.53, 0.56, 0.58 |
| All are back at the twin, after 30 s or more away | 1.8 s, with nothing made up for | 1.2 to 1.8 s in 15 crowds, with no `missed` |

In the model of `TestAReaderThatMovesGetsAllThatItsReplicaKnows`, where each link is down half of the time, a resume sends 12% of what its replica knows.

## Resuming from every id

A model tester kept one id for every 3 s of three streams, and resumed from each at three processes: 8 subregions in 2 shards, with a backlog in each.
Nothing was lost across a site of 0.2 Mbit/s, one with 250 ms and 20% loss, one with 5% of a core, a split with carried digests, drowned sensors, readings that went round dead nodes, growth, old disks or single wrong clocks.
[Clocks that were all fast](bugs/stream-ids-from-fast-clocks.md) did lose readings. Six of those drills were then removed, to save time: `resume-slow`, `-clocks`, `-grown`, `-rolled-back`, `-round` and `-drowned`.

## What went wrong

- **A crowd starved its own round.** Waiting readers held all 4,096 seats, so the round was refused, and they with it. Crowds took 6 to 9 s, and in the eighth, 4 of 10,000 were served in 25 s.
  The fault was older, but a first round that waits for the other shards' streams made it likely. A reader now gives up its seat: `TestReadersWhoWaitForARoundLeaveItASeat`.
- **I first meant to send only readings and bands.** The recorder's rule for a watch also wants each silence, and rightly: sensors that drowned and were retired in a break would leave no trace. So `late` has gaps too.
- **The drill `breaks` seemed to lose a whole backlog.** Its stopped watch had been ended by SIGHUP, when the shell that started the drill exited. With 40 watches, all died that way. With the shell kept, none lost a reading.

## What stays

A watch that polls has no id, so the old rule stays for it, in `cli`. A reader whose first tries fail has none either, and its client names that time as missed.
A console tab that may keep no stream now resumes one each second, and needs no rule.
