# The answer kept with a decision was not what was known

**Found** by a model that tested the console. The loss under load was [known](../kept-answers.md).

**How it showed.** A note on an answer with 30 silent sensors was logged as "Known then: complete". Saved proofs and CSV files could differ from the page with no word. Under load, most actions kept nothing.

**Cause.** The console sent only a condition, which was asked about the whole levee and the last ten minutes. And a process that is short of CPU refused these queries like any others.

**The fix.** A note carries the page's query, window, label and counts. The same window is asked again, the signature covers both, and the log gives the query and any difference. A saved file's line says if its label differs. Keeping the page's own rows was not done: the Authority would sign what a browser claims. [A ticket](kept-answer-was-asked-again.md) later made that safe.

After a second without an answer, a brief one is asked for beside it. It has labels, gaps and counts, and no shard refuses it for load.

**The cost.** 400 notes went to eight control processes on two cores, beside 24 busy loops. The machine had other work, so the figures are rough.

| | Confirmed within the request's time | Of those, with an answer |
|---|---|---|
| 0.5.0 | 393, 371, 398 | 13%, 32%, 7% |
| The fix | 223, 310 | 88%, 88% |
| Not kept: the stand-in waits 6 s for its brief answer | 345, 244 | 42%, 32% |
| Not kept: that, and only 32 brief answers at once | 298, 288 | 35%, 36% |

So in such a crowd, brief answers take CPU from the actions. More of those get 503 and must be repeated, and most kept answers are `unavailable`. Neither limit won the actions back.

**Later still.** A process that took over 10 s even for the brief answer kept none. That answer now has no deadline, and ends only after 40 refusals. If it is late, its label and counts are signed and logged as `LATE`.
Its state stays `failed`, with no file, since it may not be what was known. So a stand-in's timely answer beats it, and 0.5.0 shows it as the reason for `NOT KEPT`. A stand-in now waits 10 s for its taker at most.

**In a slow start.** A model that read the promises showed that a process which took an acknowledgement while it caught up refused its own query, and kept nothing.
It now answers from what it has read, whenever it would list alarms. Its own parts are `unavailable`, since it may lack an enrolment or an alarm. That costs the fuller answer that it might have had within the 10 s.

**Tests.** `TestAnAcknowledgementKeepsAnAnswerWhileItsShardCatchesUp`, `TestConsoleSaysWhenASavedFileDiffersFromThePage`, `TestProcessesThatAreShortOfCPUStillKeepTheLabelAndCounts`, `TestAStarvedProcessKeepsTheLabelAndCountsHoweverLate` and `TestAStandInsAnswerBeatsTheTakersLateOne`.

**Still open** where no answer comes in time. A starved process cannot make one sooner, and without a checked clock nothing shows that an answer is of the action's time: `TestKnownIssueAnActionKeepsNoSignedAnswerIfNoneComesInTime`.
