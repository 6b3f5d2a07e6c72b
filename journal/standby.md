# A standby takes over a lost shard

## The problem

If both replicas of a shard died, nobody judged danger on 100 km of levee until a person had edited a file and given two commands.

## What was built

A standby is an ordinary control process whose node sleeps. The ledger follows from the logs in any order, so one more replica is always safe, and a takeover needs no election and no fence. What had to be designed was when it wakes, what it reads first, and who must count it.

**Storage calls it.** A storage node that has had no probe from a replica for 5 s dials the standby and calls. Until then there is no link, so a sleeping standby costs a storage link nothing. It wakes once most of the shard's nodes have called for 3 s. It waits 30 s if it still hears a replica, or if only a few call and it hears none.

**Wakings take turns.** A machine has two turns, which are locks on files, so a process that dies gives its turn back. A standby holds one for 20 to 60 s. It also waits 20 s after its own start or a pause, since whatever stopped it has probably stopped the replicas too.

**Waking and sleep are revisions.** So every process knows who is in a quorum without asking. [The quorums](quorums.md#with-standbys) have the argument.

**The present comes first.** The unsealed part of a log can be hours long, and is a chain that is read from its start. A standby skips to a batch from a little over ten minutes ago, which it believes if the primary and a backup name the same one. All before that counts as unread, so such windows are `unavailable`, and nothing is sealed or deleted. After 90 s it reads the skipped batches from the backups at a fixed rate, checks that they lead to the batch that it believed, and then reads the segments. A waking by mistake has mostly ended by then.

**It sleeps when it is relieved.** Every replica must have said for 60 s that it is well, and have every action, order, carried digest and kept answer of the standby's. It then empties its store. So it always wakes in one state, and that is the state that the tests cover.

## Rejected

| Idea | Why not |
|---|---|
| A third replica that is always awake | Half as much control again, in CPU and in disk, for an event of once in years |
| Start a process when the shard is lost | It needs a supervisor with a view of storage, and the simulator would not run the decision |
| A link that is down as the call | A paused replica keeps its links |
| A skip point for each holder | A captured primary could name one that hides readings. Two holders must agree |
| Keep the store between shifts | Every waking would begin from a state of another age |

## What the campaign found

| What went wrong | Why | Now |
|---|---|---|
| In a young network, the first period was never read | It skipped although the log began within the recent past | It skips only what is older |
| A danger alarm was wrongly called late | A look at the edge of the skipped time saw half a window | Looks begin a window after the edge |
| Alarms stayed open after a standby had slept | Only the process that raises such an alarm ended it | The replicas end those of one that sleeps |
| A standby that was wiped on duty never slept again | The revisions said that it was awake, so a replica asked it once for its carried digests, before it was | It is met again at its first word |

The first surge on real processes missed the guard on needless gaps, with 74%. The standby listed every sensor as silent in the time that it had not read. The parts were `unavailable`, so no promise was broken, but the map would have shown a drowned levee. Any replica with an empty disk did the same. None does now.

## Measured

Real processes on one shared machine, one run each, with `levee bench surge`. The time is from the loss until ten minutes were vouched for. No promise broke.

| Shard | Flood | Past | Links | Cores | Time |
|---|---|---|---|--:|--:|
| 4 small subregions | Partly | 6 h | LAN | 3 | 15 s |
| 40 subregions | 95% for ten minutes | 3 days | `cellular` | 3 | 21 s |
| 200 subregions | The same | 2 days | LAN | 11, crowded | 112 s |

**The last misses the target of 60 s.** The standby read 640 MB with about 90 s of CPU, of which a third is signatures, and control waited for a core longer than it ran. It also had only one fetch out for each core. A turn lasts a beat at most, so on slow links four of them bring under 4 MB a second. A waking standby now has 24, which took the slowest of 40 simulated subregions on `cellular` from 58 s to 27 s. The full shard has not been run since.

In the first run, all 136 alarming readings of the lost shard's first minute reached the stream, the last after 14 s. The other two missed guards on unread history: long windows stay `unavailable` past the three minutes, and [listed](lost-shard-guards.md) the witnessed readings that they lack as gaps.

A sleeping standby takes about a hundredth of a core, and its store is 48 KB.

## Limits

- All subregions are read in turn, so most are judged only near the end of the ten minutes' reading. Skipping in two steps would judge sooner, but a log can have only one skipped part.
- A replica that has fallen behind does not skip. One that is short of CPU would have to do so again and again.
- On narrow links a standby can call even a recent window unread for minutes, which was not traced. One of 340 takeovers of the campaign failed for that.
- While both replicas are away, the standby's lists are marked, since the two may have confirmed an action between them.
- A webhook that takes no posts keeps it awake.
- Two standbys that hang while they wake keep their machine's turns.
- The report of who was on watch has no record of a shift that has ended.
