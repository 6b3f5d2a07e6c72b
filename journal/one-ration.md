# One ration, however many processes

## The problem

At `5eafead`, twelve campaign seeds did not recover on the side of storage or control. Printing each process's ration, its copy of the log and each holder's claim every 30 s gave four kinds.

| Seeds | Seen as | Cause |
|---|---|---|
| 1205129, 1310093, 1310233, 1400730, 1402129, 1402489, 1402687 | Catching up, one copy, or replicas that disagree, minutes after a `swamp` attack | The control processes' rations had drifted apart |
| 1403553 | Two copies for good, and so nothing sealed | A lie outlasted its liar |
| 1402186, 1402894, 1402997 | An early reading's original is still there | The rule was wrong |
| 1403077 | `suspect` at the end | The rule was wrong |

1210023 and 1210137 pass at that commit. The first is [already explained](directed-campaign.md). The second fails at `f451cab` for an altered segment that nobody reported, and passes there with only `161e9a4` added.

## Rations that drift

Each process held a primary to its own bucket, also for what came from its peers. The buckets differ after a restart, and after a cheat's repeats, for which a follower paid once more for each peer that passed them on.
In 1310093 the leader had 12 minutes saved when its three peers had none. It took 60 chains more than they, and they read those at about four a minute. One of them led the backup, which so got nothing.

| Option | Why not, or why |
|---|---|
| Charge nothing for what a peer brings | A cheat spends a whole ration at each process |
| Charge for it, and refuse only the primary | A process that has just started lets in half an hour's junk. The others then refuse the reimaged node for half an hour |
| Let a peer's batches use up savings, but cause no debt | The savings are shared, but the rate is not: each process lets in one batch whenever its bucket reaches zero |
| Take batches only at the leader | A cheat can change its leader at will, and followers must be able to ask the node itself |
| **Charge for it, refuse only the primary, and forgive a debt beyond a minute** | Chosen |

Only the last was built. It holds a cheat to one ration while a batch for each process costs under a minute in all. The largest costs 32 s, so a cheat with many replicas to choose from gains half a ration for each.
Repeats have a bucket of their own now, so that a change of leader on a full link cannot use up an honest node's.

A process that refills an empty disk from its peers with over 18 MB of one log ends a minute in debt. That matters only if it comes to lead the node in that minute.

## Savings that take too long to copy

In 1400730 the cheat had a LAN and its backup a satellite. Half an hour's savings are 18 MB or more, and by calculation take that backup over six minutes to copy, and a reimaged node as long.
The savings exist for the backlog of an outage. So a process now gives up all but a minute's worth whenever it has read the primary to its end. A cheat can save up only by being `unavailable` for as long.

An honest node saves up for 45 s, where it had 22 minutes. It never used more than 10 s of that in 90 campaign seeds, nor with 200 sensors in a flood of 95% and 40 of them jamming.
A process that has just started still has half an hour's worth until it has caught up, since it cannot know how long the log has gone unread.

## A lie that outlasts the liar

A reply names only the chains that have moved, so once a minute a probe asks for all of them. In 1403553 that reply was overtaken four times running, by the reply to the next probe.
An overtaken reply was dropped. My first guess was a lost packet, but the link was a LAN. On a backhaul it is worse: a reply with many chains goes in a stream, and under load the next short one always overtakes it.

Asking for everything until a reply gets through would have been simpler. But a node that has run for a month has up to 4 KB of tips, and on 256 kbit/s several such replies in a row would make it late once a minute.
So the overtaken reply is used: it replaces what was claimed before the question, and the chains that have moved since are kept.

Reading for more of the kind found that a false *version* was never undone either, since only a higher one counted. A reply with a lower version than was known before its probe left now replaces everything.

## Two rules that were wrong

A sensor that misses its receipt sends the reading again. In the three seeds a reading of the first 20 s was logged a second time minutes later, in a batch with fresh reports, and rightly stayed with them.
The rule now looks in the batches that any holder had `seal_after` and two minutes before the end.

In 1403077 a primary dropped eight alarming readings, in bursts of 9 s, and then stopped. The odds against it grew with each ordinary reading that arrived, and the alarm opened four minutes later,
after the operator's one round of clearing. The alarm was true, though late. The rule now excuses a subregion's first alarm, if that also puts the end of the storm in doubt.

## Afterwards

All twelve pass those rules. At `f365ea2`, `levee campaign` with 1,200 seeds from 2900000 and 330 from 2910000 broke none of them. Four seeds failed "readings arrive again", and one raised a false silence alarm.
Nor did the 218 seeds from 2800000 to 2802999 that draw `swamp`, `lying-backup` or `hide-batches`, at `15539b0`.

## What 3,000 more seeds found

`levee campaign --seed 1600001 --seeds 3000` at `5f92b0d` failed 12. Five of them were in storage and control.

- **A deletion that never went ahead**, in four. It waited for every segment of the intervals that it rested on to be 10 s old and on all holders, at one moment. While a backlog trickled in, each round added a
  segment to some of those intervals, in three subregions and out of step. I first took these for more late repeats. A deletion now waits only for the segments that had been read when its check ended.
  The time at which an entry was learnt would not do for telling those, since a second replica's filing moves it.
- **A true report behind the tail of a neighbour's junk**, in 1602072. New reports passed a long queue but joined a short one, which at the neighbour's ration was still over a minute's wait.

In 1601935 a captured sensor's second version came with a backlog, after the operator's clearing. That is the late alarm above, with a proof. Widening the excuse would have left nothing checked, so the
operator now clears once more in either case, and the labels must then return with no excuse.

1600888 also misses a limit honestly. A wiped node on 256 kbit/s had 800 small segments to take back, and needed about 4 min 20 s where the rule allows four minutes.

## A revocation that dropped the only copy

Seed 882075 at `9675626` lost an acknowledged reading. A backup and the only control process lost their disks while the primary restarted, and in those seconds its sensor was revoked. The empty backup passed for a whole one,
so the revocation named no position, and the primary's batches counted as later. The faults are beyond the promises, but the reading was safe on a disk until we dropped it. Refusing whenever a primary is down would keep a
captured sensor in for the length of any one node's outage. So a process now refuses only while one of the holders has never answered it.

## Small segments over a satellite

Seed 1803008 at `1376a8c` needed over four minutes to refill a wiped node with 800 segments of under 3 kB. Each took two round trips, one to ask what the node wanted and one to send it. A copy that is known to be lacking,
and fits one piece, now goes with the first question.
