# Who must answer

## The problem

In 0.6.0 nearly every quorum was "every control process". That made the argument short, and everything wide: one local acknowledgement made 5S − 2 calls among S shards, a new disk refused
named tokens until all had answered, and so did a change of `retention`. Of a hundred machines one is often lost, so "every process" is a quorum that a nation seldom has.

Three rules must outlive the change. Confirmed means on two disks. Every quorum meets every set of disks that can confirm. No lock-out is undone.

A *lock-out* is the revocation of a token or sensor, a rotation or a rekey. A process's *partners* are the other replicas of its shard, and its standby once there are standbys.
Where shards have no replicas, they are all the other control processes, as before: only replicas are sure to be on two machines.

## The decision

| What | Who must answer | If they do not |
|---|---|---|
| An acknowledgement, clear, note or order | Each shard that it names. There: the process that takes it, and a holder of the office log, or a partner while the holders are out | 503, and safe to repeat |
| A list | Each shard that it names, and those beside them. There: the holders, or every partner | It names what it may lack |
| The token of an action | Every replica of the taker's shard that is not known to be down. If none answers, any process that the taker has a link with | 503 |
| A named token, after a start or a pause | One storage node, or every process of the shard and of those beside it | 503, and the built-in tokens go on |
| A named token, on a new or copied disk | That, and every partner | The same |
| A new token | The taker and a storage node, or a partner while storage is out. All processes are told, and the reply names those that were not | 503 |
| A lock-out, or rules | The taker and a storage node, and then **every shard must hold it** | It is in force where it is known. The command names the shards that lack it, and exits with 3 |
| The webhook's key | Every process, or all the storage of its shard, as before. A key cannot be taken back, and is rarely fetched | 503 |
| [A setting](#a-change-of-the-plan) | Every shard must hold it, and most storage nodes | Status 3 |
| Growth, or a change of replicas | Every process and most storage nodes, as before | Status 3 |

A shard **holds** a revision once it is on the disks of

- **A:** one of its processes and all that one's partners, or
- **B:** one of its processes and most of its storage nodes.

A serves while storage is out, and B while a replica is dead. A shard with both troubles does not hold it, and is named.

## Why the quorums meet

Take a process p of a shard that holds a lock-out.

| p | Has heard | Meets A in | Meets B in |
|---|---|---|---|
| Has been running | Nothing more: its links tell it unasked | Its own disk | Any partner or storage node that has it |
| Has kept its disk, and been away | Every partner | Its own disk | The process that had it |
| The same | One storage node | Its own disk | That node, unless it was out at the writing |
| Has a new disk | Every partner, and storage or the shards beside it | A partner | The same |

So A is always met. B is missed only by a process that reaches neither the replica that had it nor any of a majority of its storage nodes. That is a cut-off site, which has always been allowed to answer
a revoked token's queries until it hears. It does so as soon as one of those calls it.

The first version of this entry had such a process wait for most of its storage nodes, so that the two sets always met. A second reader objected that it would refuse a district's tokens in the very storm: after a restart,
with a dead twin and two towers down. A wrong yes costs less than that. **So majorities gate only what cannot be undone, and the claim that a change is done.**

The token of an action needs no quorum that meets, because a wrong yes is undone. The action names its token, and is withdrawn when the lock-out arrives. Asking the twin only makes that rare, and shows that
the process is not alone. What cannot be undone keeps a quorum that meets: the webhook's key, and the plan.

An action is as it was. It is on the taker and a holder, or on the taker and a partner, all of one shard. A list that has compared with the holders and partners meets both, and nothing outside the shard ever counted.

**No lock-out is undone,** for two reasons that need no quorum. Revisions are a set that only grows, and a lock-out counts even when its author's token proves void. The table adds that a shard which held one
does not act as if it had not, after any one lost disk.

**What it does not cover.** A volume that goes back to a snapshot looks like a kept disk, and then forgets an A. That is why a lock-out also needs a storage node somewhere, from which it spreads again.
A shard's storage nodes are not one set, since the last shard grows. But a node takes all revisions from its control processes as it first connects, so B stays true of the larger set. A shard that growth adds is named until it runs.

**Given up.** A shard that the command has named may take the token until it hears, also after a start. It hears from the shards beside it, or from any process that reaches it again.
It cannot pass that token's actions on to a shard that has heard, which refuses them.

## With standbys

The first idea was that a standby is a partner from when it records its waking until it records its sleep. That fails when a partition only looks like a loss. The replicas are cut off from storage, so they
cannot read that it has woken. They hold a lock-out by A between the two of them, and the standby goes by storage, which lacks it.

So **a standby is always a partner, awake or not.** It keeps its revisions current anyway. Asleep, it has nothing to list, since it sleeps only after it has handed everything over. [The standby's entry](standby.md) has the rest.

- It may be left out of a quorum only if most of the shard's storage nodes, asked since the question arose, have no waking without a sleep. It records both on most of them, and confirms nothing before.
  That holds for those who *read*. A always needs it, since it may wake later.
- When it wakes it is a process that has been away, with its disk: a storage node will do, and it waits for no dead replica. With a new disk it takes only the built-in tokens until a replica answers or is replaced.
- A few machines carry all standbys, so one dead machine must block no shard. It does not: B holds without it, and a new disk leaves it out by the first rule, once a replica that has kept its disk has answered.
  Only a shard that has also lost most of its storage is named, or refuses named tokens on a new disk while its twin takes them.
- An enrolment that two holders confirm needs every replica, and the standby while it is awake. One that sleeps keeps no record, so it is then as a replica that has lost its disk. With both replicas and both those holders away, it cannot vouch for the subregion anyway.
- It confirms together with a replica only if the two are on different machines.

## A change of the plan

Two changes of one edition must not both be settled. The voters could be:

| Voters | Why not, or why |
|---|---|
| Every process | What there was. If each is up 99.9% of the time, it can be had 95% of the time at 25 shards and 78% at 125, and hardly ever in a storm |
| Most storage nodes of the network | Two majorities can meet in one node, which may be captured. And a shard that has missed a longer retention goes on deleting |
| Most control processes | One site has half of them |
| Most shards, each by "holds" | My first choice. But the command could exit with 0 only once every shard held the change, so it gains only a setting that is in force in part |
| Every shard, by "holds", and most storage nodes | Chosen for settings. Any number of shards may each lack a replica. Two turns meet in every shard, so a captured node hides nothing |

A shard's vote is a write and a read: it holds the root's revisions, and tells all that those disks know. A and B then always meet. A replica that is out asks most of its storage nodes before it deletes anything, so it meets a longer retention too.

The three steps stay. But an amendment may now lie at a process that the next claim never asks, which needs three rules:

1. An amendment is settled without some processes only if it is the one unsettled, and its claim is the last that the quorum knows. So a later claim either finds the amendment, or stops that.
2. Of two rivals that are not settled, that of the later *claim* counts. It used to be the one with the higher number. Its author could then settle it by asking everybody, while the other's was settling too.
3. Nobody is left out while a claim to grow is open. A process that has reopened under growth cannot go back, while a setting can be displaced.

In every other case everybody is asked, as before. `TestNoTwoRivalsAreSettledThoughProcessesAreLeftOut` interleaves two operators at random, and passed 12,000 seeds. Its first schedule missed the removal of rule 1, since each operator published its settlement too soon.
I had also meant a setting to wait for its settlement before it counts. That is not needed: it is still one that an operator has signed, and deleting has its own quorum.

### Not built

Growth should need only the processes of the shards that it changes and of those beside them, since one that missed it would call a part `complete` that owes new slots. The other shards would vote by "holds". That must wait until growth restarts only those, and [it does not](placement.md#growth-still-restarts-every-shard).
Two growths could give out the same ids, so they must also meet on a control disk: both need every process of the last shard.
The voters on an edition are the shards of the edition before it, which both rivals share.

Taking subregions from a district limits a right. As a setting, it is done only once every shard holds it, like a lock-out.
