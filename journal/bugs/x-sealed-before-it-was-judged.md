# A late flood that was sealed before it was judged raised no alarm

**How it showed.** A backlog came after an outage that had lasted longer than `seal_after`. Its window was thin, so judging it was put off. It was sealed and its batches deleted, and both replicas were then wiped, or killed before a checkpoint. No alarm ever opened. A model tester of the core found it, on real processes.

Reading the first fix found three more ways, and writing the second found two. Each is shown by a test on one control process, and none was seen in a whole network.

| Way | Result |
|---|---|
| A replica reads its twin's segment before the batch | It never judges those readings, and may delete them |
| The alarm is on one disk when the batches go | A new disk has neither |
| A boil on a shard's border falls to one shard, and the other seals the late half | No alarm |
| A new disk judges a late reading before it has the segments of that time | It is never judged with them |
| The same, where those hold the calm readings | A false alarm |

**Cause.** Only a batch put a period on the list of those to judge. A segment did not, or each new disk would judge 35 days again.

**Fix.** The duty to judge goes with the segment.

- A process lists what is new to it in any segment that was made since the first agreed time on its disk.
- Of older segments it lists those whose entry is marked `Unjudged`. The maker sets that if the subregion or a neighbour has such a period listed, or a holder lacks a record of danger. At a shard's edge it also sets it if late readings may have come since the interval was due, since it cannot see the other shard's lists.
- A period that is judged while a segment of its time is unread goes on a third list, and is judged again once that has come. A thin window waits for such segments, for the usual five minutes at most.

**Three tries held the batches instead.** Putting off the whole deletion while any old period was listed failed 22 of 1,500 campaign seeds, for late sealing. Holding only the batches of listed periods still failed 9700072, 9700582 and 9701352, which pass now. No hold can know what another process has judged.

**A hole in the fix** showed in campaign seed 9800554. Any news in a segment listed its period, even a reply to a challenge, or a reading of a sensor that only the next shard follows. With a short `seal_after` that passed for a backlog which never stopped, and a thin window waited its full five minutes. Only what a batch would have listed counts now.

**Cost.** An entry has one more field, and the ledger one more list. Earlier releases ignore both. A replica that comes back on its old disk judges all that was sealed meanwhile, at ten minutes of readings a second, and a late flood may wait at that replica for the pass to end.

**Tests.** `TestALateFloodIsJudgedThoughItIsSealedAndBothReplicasLoseTheirDisks`, and those of `internal/node/control/sealing_judged_test.go`.
