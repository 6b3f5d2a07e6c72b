# Small answers, and the slowest in a flood

Two misses had not been traced. Small answers [were slower than 0.6.0's](flooded-shard-again.md), and a flooded shard's [p99 at 5 queries a second](cost.md#a-flooded-shard) was 149 ms, against a target of 50.
We took them for one fault, and suspected the quiet process's single thread, gathered probes, the tags' keys and the shedder's lock. They have several causes. Of those four, only the single thread is among them, and it is the one that is left.

## Small answers

```sh
go run ./bench/postgres -subregions 32 -workloads example:256 -roofline=false -rounds 3 -each 2s -seed 71650 -account
```

This ran three times in turn on a quiet 32-core EPYC. Each cell is the range of the runs. The last five rows are from the profiled round, in µs an answer.

| | 0.6.0 | `298ba622` |
|---|--:|--:|
| Answers a second | 26,000 to 29,000 | 22,200 to 23,500 |
| p99, ms | 16.2 to 18.3 | 26.4 to 27.5 |
| CPU for an answer, µs | 128 to 143 | 164 to 175 |
| Writing JSON | 5.4 to 8.6 | **12.7 to 16.1** |
| Allocating and collecting | 10.8 to 12.2 | 12.3 to 15.6 |
| The scheduler | 4.1 to 4.9 | **5.4 to 8.3** |
| The gate | 11.0 to 13.9 | 14.2 to 15.4 |
| Sockets and `net/http` | 53 to 59 | 58 to 64 |

**The process ran 32 threads on 4 cores.** The profile had 4.4% in the runtime's `asyncPreempt`, which 0.6.0's lacked. The benchmark moves a running process to its cores, and Go follows such a move only until a program sets the number of threads itself.
A control process has done that since [it keeps to one thread while it is quiet](cost.md), and it went back to the number that it had at its start. An operator who lowers a container's share of CPU would have met the same.
It now asks the runtime again before it takes more threads, and every 5 s while it has several. By itself that took the p99 to 19 to 21 ms, and left the CPU at 158 to 169 µs, where 0.6.0 took 125 and 134. Its third run is void, since the host withheld 120 s.

**An answer made about 9.5 kB of garbage, where 0.6.0's made 5.3.** A table of minutes, which only gaps and series need, was 2.3 kB of that. It is now made when it is first needed. A district's record, which the gate made for each request and mostly threw away, was 0.24 kB.
`BenchmarkExample` went from 21.6 to 16.3 µs by the first, as medians of 15 runs in turn on a crowded machine.

**Each row is spelt anew.** 0.6.0 kept the text of a calm answer's rows, and [a flood's answers gave that up](flooded-answers.md#the-rows). The cost was then too small to measure. It is about 6% of an answer on these processors.

| Tried for the rows | Result | Kept |
|---|---|---|
| Load all that they need from the tables first, so that the cache's misses overlap | That loop took 1.6 to 2.5% of an answer, and the writer still took 4 to 6%. So misses are not the cause | No: [the patch](small-answers-again-warm.patch) |
| Work out every offset before the first write, for processors that let no read pass a write | On the quiet machine `BenchmarkExample` took 10.7 µs for 9.5, as medians of nine | No: [the patch](small-answers-again-offsets.patch) |
| Share the text again, but only where a block has 64 rows or fewer, and only for JSON in one piece | Writing JSON fell from 15 or 16 µs to 6 to 8 | Yes |

We first decided against the last, as a second way to write a row that would gain 3%. The first two changes then left the new code 11 to 15% behind, and JSON was over half of that.

| Three runs in turn with 0.6.0 | Answers a second, over 0.6.0's | CPU, µs; 0.6.0's | p99, ms; 0.6.0's |
|---|---|---|---|
| `298ba622` | 0.88, 0.77, 0.86 | 170, 175, 164; 143, 128, 138 | 27.5, 26.8, 26.4; 18.3, 16.2, 16.7 |
| Threads follow the cores, and less garbage | 0.85, 0.86, 0.89 | 153, 163, 157; 131, 141, 144 | 17.6, 19.7, 19.1; 17.0, 17.4, 17.9 |
| With shared text too | **0.95, 0.99, 0.93** | 157, 140, 150; 146, 143, 140 | 18.5, 16.9, 17.7; 18.2, 18.6, 18.2 |

**So small answers are still about 5% slower,** and their p99 is level. Rounds of one build differ by more than that. What is left is spread over copying the rows to the list, which the text does not spare, and the checks of a request.
The host was quiet in all of these. The text counts among the excerpts' 48 MB. Its gain was not measured on a whole shard, whose text is less often in the cache.

## The slowest queries in a flood

We logged each request's waits, and took the runtime's trace of both replicas for 25 s. The slow queries were of every width, and had waited for their probes, not for a core. None was wide enough to be gathered.
Many were slow with four threads too. **The detector held the lock for 28 ms in each second,** on average, and for 50 to 60 ms when every subregion's comparison came due. `levee_lock_held_seconds` had shown it all along.

It walks every alarming reading of the last 100 s, which is 63,000 in such a shard. A query needs the locks of both replicas, since each leads some of its nodes. So about one in twenty met a review, and the p99 was the length of a long one, with whatever had piled up behind it.

A review now goes in steps of a few milliseconds, as the other background work does. Steps are counted in work and not timed, so a simulation still repeats exactly. A small network's review is still one step.
Reports come between the steps, so each step asks again which nodes are well. Otherwise a loss could be judged without the trouble that excuses it.

### That was not all

`levee bench flood --seed 7 --for 3m --set queries=light` ran three times with the waits logged, on four cores of a busy machine, with its stores in memory. These were not in turn, and other work took 1 to 2 of those cores.

| Query wait, ms | Median | p99 | p99 in minutes 11; 12; 13; 14 |
|---|--:|--:|---|
| Before | 8.0 | 124 | 67; 58; 133; 143 |
| With steps | 6.5 | **144** | 24; 43; 169; 167 |
| With steps, and the least other work | 6.0 | **74** | 164; 111; 38; 53 |

**The target of 50 ms is still missed, and the p99 is not shown to have fallen.** No promise broke, and every guard held. In the last run nothing held the lock for over 25 ms while it was measured.
That run also logged the collections. Nearly all of its 19 queries of over 50 ms came within a second of one, and most of those while the process had one thread.
Each replica collects every 8 s. Marking takes 40 to 100 ms with four threads, and 80 to 300 with one, and the slowest queries waited about as long as the marking took.

So we cleared the single thread too soon, on a flood of six minutes. The next thing to try is a second thread whenever the heap is large. [That costs a tenth of control's CPU](cost.md#what-each-change-gains-by-itself), whose target is missed too, so it needs runs in turn on a quiet machine. It was not tried.
