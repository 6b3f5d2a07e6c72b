# Where processes run

## The problem

Three things were wrong in 0.6.0, and a fourth was missing.

- Storage nodes were dealt to all machines in turn. In a run of a million sensors, two slow machines of 25 delayed every query, since every shard had nodes on them.
- The list of machines could not name a site. Following the manual's own advice put both replicas at one site, and so did its repair for a dead machine. Both ended with status 0.
- A change of the plan needed every control process, which a network of a hundred machines seldom has.
- Standbys and gateways had no numbers, machines, ports or keys, and an upgraded network must get them with no new step.

## Storage goes to crews

Any three nodes in a row must be on three machines. So the least that a run of subregions can have is a *crew* of three machines, which take its nodes in turn. These are the most shards, and nodes, on any one machine, for 25 shards of 20 subregions:

| Storage machines | Dealt in turn | Crews |
|--:|---|---|
| 100 | 5 shards, 5 nodes | 1, 5 |
| 75 | 7, 7 | 1, 7 |
| 50 | 10, 10 | 3, 10 |
| 25 | 20, 20 | 5, 20 |

With shards of 200, dealing gives every machine all 25 shards, and crews stay as they are. A node at the end of a run has a backup in the next crew, so a slow machine also touches one subregion on either side.
Cutting the runs only at shards' ends was the first idea. With two machines a shard it gives some crews twice the nodes of others, so below three a shard the runs are even instead.

**The price.** A lost machine takes every third subregion of its run, and not a few of every shard. Two of one crew take most of a shard's nodes, and with them its majorities. But fewer pairs of machines share any log: M of them, against 2M.

**Changes must not undo it.** The old repair gave each node to the emptiest machine, so 67 nodes went to 67 machines, and a new machine took a few from each. Now a machine that has nothing of a node's shard counts as a quarter fuller,
so a lost machine's nodes go to about four others. And no machine is filled with more shards than the one that it relieves.

**Placing anew** moves each node to where the formula has it. Neighbours then wait for each other's machines in a ring. The old code broke such a ring by putting two neighbours on one machine for a while, where one fault can lose a reading.
Now a node that is in the way first goes to a machine that no neighbour has or is bound for. For 6 to 31 machines, no move crowded any, and there were at most half as many moves again as nodes.
It is a flag and not the default, because a repair in a storm must not copy every store.

## The control center's seats are listed

The field's placement stays a formula, so that no share lists the whole network. A formula over sites would need every share to know every site's size. But each share lists all control machines anyway, so `init` writes their seats in `network.json`.
One routine seats them for `init`, `hosts apply` and `grow`: each process takes the least crowded machine, and of those the idlest.

It refuses only what the list proves unsafe. A list with no sites proves nothing, and refusing it would fail upgrades from 0.6.0, which has two control machines as a rule. So there a standby may share a replica's machine, and the commands say so.
For such a list, twins now stand at mirrored places, which parts them whether it alternates or goes site by site. That is a guess, and is said to be one.

## A standby is a control process

| Option | Why not, or why |
|---|---|
| A role of its own, numbered by shard | Errands, logs, alarms and links all name a control process by number. Each would need a second kind |
| A number far above the others | Tables that are indexed by number |
| One more replica, marked as dormant | `cluster.json` promises `replicas` servers for each shard, and every rule about replicas would need an exception |
| The next free numbers, outside the replicas | Chosen. Code that has not heard of standbys leaves them out |

Gateways have their own role, since they have no store and no shard. A plan without them means that each process has one built in, at any width. So a network on trial after an upgrade needs none, and 0.6.0 can still take it back.

## They come by an amendment that can do without some processes

Their keys need the root, and their numbers must be the same everywhere, so the upgrade ends with an amendment. Like growth, that would have needed every control process, and one dead machine would have left a nation with no standbys.
It takes [a setting's quorum](quorums.md#a-change-of-the-plan) instead. That is safe because it can be displaced without harm, as a setting can: a replica only reopens once more. The one danger is a rival that gives the same numbers to other processes, so no keys are given out before the settlement.

A standby or gateway is seated on a machine that is out, if the others would crowd it. It then starts when the upgrade is given again, which that machine needs anyway. Otherwise a site that was down for the upgrade would have no gateways for good.

A sleeping standby that is out holds up no change, if most of its shard's storage nodes have that. They are the ones that wake it.

A network of 0.6.0 with four shards on 17 machines got them so, with a control machine and a storage machine down. So did 125 shards of three subregions on 42 machines, of which three were down, between two builds of this release.
That command took 229 s on one overloaded computer and one disk, which says nothing of a real fleet. The 125 sleeping standbys then used 0.8 cores, and 61 MB each.

## Growth still restarts every shard

[The argument](quorums.md#not-built) shows that far shards need not *vote* with every process. It does not show that they can go on under the old plan, and they cannot:

- Any process takes any request, and checks it against its own plan. It would say that the added subregions do not exist.
- Settings follow the amendments in order, and stop at one that is more than a setting. So a later retention or district would never reach it.
- A process takes no readings from a peer with a later plan. The shards on either side of the last restarted one would stop relaying to each other.

Each could be mended, but only by a process that runs under two plans, in the code that decides `complete`. That is much risk for a restart that takes one replica of a shard at a time.

Leaving far processes out of the vote, while all still restart, is sound but has a price of its own. A growth that breaks off makes the levee's end `unavailable` until every process has said that it did not take the amendment.
Today that needs a fault during the command. It would then follow from any interruption, since the command would begin with a process known to be dead. Growth is planned work, so a dead machine is replaced first.
