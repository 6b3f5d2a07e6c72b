# A desk for each district, and levees apart

[Places](places.md) has the design. This entry has what building it changed, and the figures.

## The problem

In a trial of 0.6.0, one district's operator removed every rule of the other, retired a sensor there, made an operator's token and downloaded the store.
Floods on opposite banks became one alarm, and five sensors of the left bank reported from the right.

## Tokens

A district's token is a role of its own, between the viewer's and the operator's. So a route that says nothing refuses it, and only seven take it. The other way, a flag on an operator's token that each route must look at, fails open.
The district travels in the action's `Bearer`, and the shard that takes the action checks it against its own borders. A gateway passes a change on with the client's own token, so it has no check of its own to get wrong.

`TestADistrictsTokenChangesNothingElsewhere` walks the table of routes, at every control process and at a gateway. It fails for a route that takes such a token and has no attempt inside and outside the district.

A limited token and a district's rules are new kinds of revision. To try that, a network was made by the real 0.6.0, upgraded, and given a district's token, an expiring one, a full one and a district's rules.
0.6.0 refused the directory. With the new revisions copied into its old one, it answered 401, 401 and 200, and kept the network's rules. Districts and breaks are refused until the format has risen.

A token that expires could have added one that does not. It now adds none that outlasts it.

## Rules

The design gave a subregion its district's rules if that district had any. But a list may name only some subregions, and a redrawing then hands the district one that no rule covers: a flood unwatched by another's edit.
So a subregion has its district's rules only if one of them covers it. The price is that a district cannot leave a subregion unwatched.

The judge was not changed. The lists are merged into the one book that it has always had, and a redrawing is one more edition of that, so late readings are judged by the borders of their time.
Every redrawing is an edition, even while no district has rules. Adding the old ones at a district's first list would have had all readings since then judged again.

## A crowd

Each viewer was a client with a share of its own, so a crowd of a thousand left the next district a thousandth.

One control process on two cores had 16 subregions in two districts, with 15 minutes of history. A thousand viewers asked for most of the readings of one district, each again as soon as it had its answer, or a second after a refusal.
About 2,100 a second were answered. Beside them, a viewer of the other district and the first district's own staff on duty each asked the same sort of query 10 times a second for 20 s. The clients shared a third core, on a machine that others were using.

| | Runs | The other district: median; p99 | Refused, of 199 | Own staff on duty: p99 |
|---|--:|---|---|---|
| Before | 3 | 74 to 83 ms; 320 to 530 ms | 34 to 47 | 32 to 47 ms, none refused |
| Cores, seats and the shedder's line go by district | 2 | 11 to 14 ms; 47 to 57 ms | **127 to 145** | 43 to 53 ms, none refused |
| Memory and its line too | 3 | 10 to 11 ms; 30 to 45 ms | 0 | 27 to 38 ms, none refused |

"Before" is an earlier commit, which also lacks some changes to the gateways.

I expected the cores to be all of it, and a test in virtual time agreed. On real processes that step alone refused three times as many: the other district's query now got a core at once, found the memory full,
and had not waited long enough to be owed any. A district must now leave an eighth of the memory free, and has a line for memory of its own.

My first run had the crowd and the measured clients in one process. It showed 400 ms for staff on duty, which was that process waiting for its core.

A request counts against its token's district, or else that of the first subregion in its URL, since a crowd shares one viewer's token. A crowd that asks about the whole network is one more district, and keeps no memory free for the others.

## Retiring many sensors

The command sent one order after another, and each waited for two disks: 25 s for 600 in the trial. With 64 in flight they share the syncs, and 600 took 0.5 s on another day and machine. No route for many sensors was needed.

## Breaks

I expected to hunt sums such as `s+1` through a hundred files. Nearly all of them went through `Plan.Widen`, so that now stops at a break, and so do `Backups`, `Territory` and the blocks.
Six places had to change by hand: the end of a train, the ends of a passage, three looks across a border in judging danger, and the links between control processes, which must *not* stop.

The simulated radio needed no new test in its inner loop. It lays each levee to the side of the last, out of range of both hearing and interference.

A notice of growth has a fixed form that sensors in the field must go on reading, so a break is the sign of its count of subregions.

The checker has its own list of breaks, and takes no fault beyond one as an excuse. Of 260 seeds with breaks, one failed: a stream's label was 2.01 s old, with one site poor and half of a shard's nodes cut off.
That has nothing to do with breaks, and the same story fails without one. But a shard that follows only a short levee reaches half sooner.

Those seeds now also redraw two districts during the storm. Of 60 more, one failed (`--breaks --seed 3034`): a node with six sensors that hardly move reached none of them at the instant of the last check.
It passes without its break, and also without its redrawing. Run for 20 minutes, it had no healthy part `unavailable` in 7,554. So I take it for a chance lull in a very sparse subregion, but have not shown that.

| Option | Why not |
|---|---|
| Leave some empty subregions between two levees | Backups and followed logs reach up to three subregions, and trains thirty. Each empty one would need a storage node, or be a case everywhere |
| A network for each levee | That works today. But the center then has no one answer, alarm list or token for a nation of thousands of levees |
| Follow the logs across a break anyway, and change only the field | A dead node on the other bank would go on making this one's answers wait |
