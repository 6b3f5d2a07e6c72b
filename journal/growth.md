# Growing a running network

## The problem

Ten more subregions, a fifth spare, a third replica or a longer retention each meant a new network. The plan was read once, and about 200 places went by it.
The danger in changing it is a wrong `complete`. A control process with the old roster passes over a reading of an unknown sensor, and for a spare nothing else says that a slot was owed.

## One mechanism

The root signs an *amendment*. The plan is a pure function of the first plan and the amendments, and a plan is still immutable. A control process that learns of a later one
is reopened under it, replicas in turn. So none of those 200 places had to learn that a plan can change under it.

| Option | Why not |
|---|---|
| Swap the plan in a running control process | The ledger, the layout and the detector all have tables by subregion and member. Each would need a second way to be built, which a restart already is |
| Reopen storage nodes too | A change of replicas touches every node, and each would be `unavailable` for a moment just when a crowd has come. A node has no such tables, so it overwrites its own copy of the plan. It reopens only when it has another log to keep |
| Let an operator's token change settings | A shorter retention deletes for good, and no one process may bring that about |
| Number control processes by formula | With two shards, a change of replicas would rename processes, and certificates, stores and alarms go by name. Numbers are now kept, with holes. `cluster.json` lists the URLs in the old order, so the released formula holds for its places |

## Why `complete` stays true

1. **An amendment only adds.** No id, home, member index, territory or backup changes. What is added has a first period, and the roster refuses a report or digest from before it.
   So both plans agree about every earlier slot, and no past answer changes. The first period is dated by the control center's checked clock, not by the operator's.
2. **From that period on, an added sensor owes its slots**, in the old last subregion too if it can have walked there. An added subregion is `unavailable` until then.
3. **No added sensor has keys until every control process runs under the plan that has it.** So no reading exists that a running process would pass over. This is the step that matters.
   Spreading the revision is not enough: after a cut heals, a batch can arrive before the revision does.
4. **A process that starts later** takes nothing from others until it knows all revisions, as it already did for rekeys. If those then show that its plan is old, it goes on taking nothing, and reopens.
   Its store records how far the roster had grown, and refuses an earlier plan.
5. **A new shard** is a set of empty disks. It follows the last old subregions' logs like any neighbour.
6. **Most of the roster** vouches for the time. Ten times as many sensors that have yet to report would leave no majority, so added ones vote once they have been heard.
7. **A longer retention** must not make deleted periods look empty. A part is `unavailable` below the ledger's floor, whatever the retention is now.

## Backups stay where they are

The first idea was to give the old last node its new neighbour as a backup, and read the old one until the new held everything. That needs a log to move while receipts rest on it.
It also needs receipt keys for the new node in old sensors, which they cannot derive. Keeping every backup needs neither, and the old last subregion is as well protected as it was.

My second guess was that the first added node should have the old last one as a backup. A primary adopts its reports from its copy of each backup's log, and it would have no copy of that one.
So three or more added subregions back each other up, and no old node restarts. One or two have no choice, and rely on the sensor's own resend to reach the primary.

For the same keys, an old sensor does not walk past the end that it knew. That also keeps its simulated walk a pure function of the seed.

## Sensors

A relay drops a report from an id that it does not know, so old sensors must learn the roster. Asking a neighbour on meeting a stranger costs least, but then each hop loses a report
before it learns. So a sensor also broadcasts a notice once when it learns it, unless it hears three neighbours do so. A notice is one frame with an Ed25519 signature.
Once was [not enough](bugs/rebooted-relays-forgot-a-growth.md).

## What the campaign found

The first 50 seeds with growth had five failures.

| Seeds | Cause | Change |
|---|---|---|
| 1 | A new replica that nobody had yet heard of took all nodes for down, called itself ready, and showed no alarms | It is not ready until it has been called |
| 1 | Keys waited for every control process to be *ready*, so a tower outage kept added sensors off | Running under the plan is enough |
| 3 | The simulator signs at a fixed time, even with every control process dead, which the command refuses. The keys came late | The truth log now says that those sensors were off. The checker lets a default query leave out an added subregion until its first reading |

The next 200 had seven.

| Seeds | Cause | Change |
|---|---|---|
| 3 | A replica that waited for its turn read the enrolment of an added spare, and panicked | Orders and segments about unknown sensors wait for the reopening |
| 1 | After a restart the first node to call had the same wrong clock as the process, and passed for a quorum. Any slow start allowed that, and growth makes many starts | The wait for other votes also counts from the first |
| 1 | A new replica took carried digests before it had read that their sensors were retired, and listed what the others excused | It lists only slots that are owed. I first blamed the restarts, which do drop carried digests, so a process now also saves its ledger before it reopens |
| 1 | The checker dated an answer by the client's clock, and the control center's was 1.4 s ahead | It allows for that, as it does elsewhere |
| 1 | Open. Some followers kept a backup's claim to three office batches after the leader had seen it withdrawn, and went on counting two copies. That backup had been lying | None. It cost no label, and I did not find a way to it without growth |

A third lot of 200, the seeds with growth from 1100000 on, then passed.

Two stored lists went by position, the ledger's cursors and a node's adoption marks, and refused to open with more logs. Added logs always come last, so both are padded.

## The run from 20 subregions to 220

The first try shared the machine with simulations that used some 22 of its 32 cores. Once the 40,000 added sensors began, under 16 control processes, the load average passed 200.
A third of the parts were `unavailable`, the command refused to lower the replicas because none was ready, and I stopped the run. `levee check` found no broken promise in its 38,753 answers.
The same script on a quieter machine gave the figures in the manual.

A replica's turn takes about 5 s. That is why the first period of a growth is further off with more replicas.
