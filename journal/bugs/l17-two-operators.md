# L17: two operators' changes of the plan displaced each other

## How it showed

Two copies of the authority each signed the next edition of the plan. Both commands ended with status 0, and one setting was dropped. If the loser was a growth that had been carried out, no control process could open its store again.

## Cause

Of two amendments with one edition, the first in the revisions' order counted, whenever it arrived. Two disks confirmed each, and those need not be the same two.

## Fix

The root takes a turn: a claim, the amendment and a settlement, as [the manual](../../docs/revisions.md#changes-of-the-plan) describes. It is Paxos with all control processes in the first quorum and any one in the second.

- A process records a claim before it tells what it knows. So an earlier amendment is either in its reply, or will be refused there.
- Claims are revisions, so they need no store of their own, and most storage nodes keep them for control processes that lose their disks. A process also refuses an amendment if it has restarted since its vote.
- A later claim ends an earlier one at once, so a command that dies blocks nobody.
- One process may take an amendment, pass it to one node and lose its disk. That amendment can surface after another of its edition. It was never settled, and a settled one outranks it in any order of arrival.
- An amendment without a turn means what it did. The next command settles it.

The settlement also says that added sensors may have keys. That had been noted only in one copy of the authority, so a share from another copy lacked them.
An operator who has been overtaken can still send a machine an earlier plan, so a machine now keeps the later.

## What was not used

| Option | Why not |
|---|---|
| Majorities in both phases | The next operator would have to finish a change that a minority had accepted, with its old date: that is [L18](l18-killed-growth.md). With two replicas a majority is both anyway |
| Merge the two | Settings could merge, but two growths give out the same sensor ids |
| A lock that lapses | It needs clocks, and a paused command outlives it |

## Cost

- **Availability.** A change is refused while any control process or half of the storage nodes are out. Before, it came into force and ended with status 3. So a webhook or retention cannot be changed while a replica is down: restart it, move it or remove it first.
- **Format.** Three new fields in a revision. An earlier release cannot read a network that has been changed since.
- **Protocol.** Two new private calls, and three revisions for each change in place of one.

## Tests

`TestAnOperatorWhoWasOvertakenDisplacesNothing`, on real processes. `TestAnAmendmentIsTakenOnlyInItsTurn` and `TestNothingDisplacesASettledAmendmentInAnyOrder` have the rule, and `TestAQuorumOutlastsLostDisks` who must take part.
`TestAmendmentsFromBeforeTurnsKeepTheirMeaning` and `TestANetworkThatWasGrownOpensWhole` cover what is stored.
