# C1: a control machine that was suspended answered for an old window

**How it showed.** A machine slept for ten minutes, and its clock with it. On waking, eight minutes into a flood, it answered "the last 10 minutes" as `complete` with no rows, for 27 s. It also closed a true silence alarm.

**Cause.** Such a clock shows no jump. The sensors' verdict from before the sleep overruled every storage node until their next round ended. And in a large network the old opinions of the nodes outvoted the few fresh ones for up to a second more.

**Fix.** C1 to C4 pull against each other, so they share [one rule](../../docs/storage.md#clocks), in `internal/node/control/clock/rule.go`. Its part here: when another clock leaps ahead, this one may have stopped.
The sensors' word is suspended until new reports come on time. Once two servers have leapt, or one in an outage, the older opinions are dropped and every node is asked again.
A `complete` part rests on at least two fresh replies, so the first query already finds out. Parts of other shards rest on none of its own replies, so those shards refuse a query whose sender's clock is over 3 s behind theirs. An alarm that is dated in the process's future ends only after another server has vouched for its clock.

**Cost.** A part is `unavailable` if its query took 3 s to be taken up by another shard. When the storage clocks step ahead together, queries wait or are `unavailable` until the next reports: about a second at the default density. A captured node can force the asking once in ten minutes.

**Tests.** `TestASuspendedReplicaAnswersForNoOldWindow`, `TestAReplicaThatHasJustWokenDatesNoOtherShardsParts`, `TestASuspendedReplicaEndsNoAlarmThatOpenedWhileItSlept`, and `TestTheRuleHoldsForEveryWrongClockInEverySmallNetwork`. That one plays 6,480 combinations of
replicas, nodes, outage, radio, and a clock that steps, stops, creeps or starts wrong, with and without a node that shares the error. `skew-clock --stop` now makes this fault.

**What failed.** With only the rule, the answers were right and the alarm still closed: the process ended it by a date before it had opened.

**An independent try** covered second sleeps, clocks that are put right on waking, lists, streams and relayed orders. It found three more ways, now fixed:

- The clock was put right between the setting of a window and the asking of another shard, and the old window was `complete`. A query is now refused if the wall clock has gone on by more than the monotonic one meanwhile,
  or is no longer in step. `TestAClockThatIsPutRightDuringAQueryLeavesNoOldWindow`, `TestAWokenReplicaThatFindsOutDuringAQuerySendsItsClientOn`.
- A sleep that was mended by slewing used up the nodes' ration of leaps, so a second within ten minutes passed until most had been asked. Leaps that prove true now use none. `TestTwoRepliesExposeASecondSleepToo`.
- An order from another shard was [dated by the stopped clock](c05-changes-dated-by-an-unchecked-clock.md).

Of 285 campaign seeds with a stop added to one clock, one failed, by the first of these. The simulator's client now asks again, as a real one does after that refusal.

**Its lists.** The model that made that try also found that a woken process gave its old lists of alarms without a mark, until it heard another server. Where there is a replica, every list now waits for the time of a server that was
asked after the request came, and is marked `Levee-Degraded` unless that agrees. `TestAWokenReplicaMarksTheListsFromBeforeItsSleep`, `TestAReplicaFindsAtOnceThatItIsAwakeWithItsPeerOrWithout`.
By the peers' pace that costs 50 to 100 ms for each list, and as much again across shards. With no peer it costs a backhaul round trip and three probes.
