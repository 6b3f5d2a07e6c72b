# Making the checker and the campaign strict again

This is their share of the [37 loosened checks](strict-checks.md), with three that came later.

## Stricter

| Check | Now |
|---|---|
| The simulator's client threw away a hasty answer unjudged | It is held to every rule but the one about gaps that are newer than `lag` |
| A default danger rule's count could fall in proportion to the retirements within a sensor's reach: from 20 to 10 with half gone, or for the neighbour's | Only a subregion's own count, and the checker works out each count and window itself: 15 there. A test holds its table against the product's |
| With a replica and a storage node out, a revoked sensor's later slots could be gaps for ever | The replica comes back, and they must then be excused. A try to demand the row too showed that [it can stay a gap](bugs/x-revocation-takes-a-row-back.md), which the README now says |
| No test of the checker had a pending action | Three do |
| No rule of the campaign wanted an alarm for a poor site | One does, for a site that is only slow |

## The plant that escaped

`a-late-leader-is-followed` kept a process from ever finding a site poor. It was to break the rule that the others answer, and did not, even as the only fault, with a round trip of 600 or 1,500 ms. A leader whose own probes are late gives its nodes up, so the others take over anyway. What the plant did break was the site's alarm, for which the campaign had no rule.

The same three edits are now `a-poor-site-goes-unnoticed`, which the new rule catches. With a fourth, by which the leader keeps its nodes, they are `a-late-leader-is-followed`, which the old rule catches at seed 3. The first takes until seed 182, since few seeds have a slow site and no other fault of the control center.

The new rule first covered every link with a long round trip, and 12 of 158 such seeds broke it with no plant. Of the five that were read, two had the alarm within a node's. In three, a link that also lost 20 or 40% of its packets had no alarm after 20 s. The simulator does not model the requests by which real processes find each other down, and such links are left out. Real processes behind one of them (1.87 s, 40%, 256 kbit/s) showed the alarm at the first look, after 10 s.

## Corrected, and so looser

| Check | Why it was wrong |
|---|---|
| A sealed reading had to go by its own time | [A segment goes whole](bugs/recovery-is-late.md#a-reading-in-a-segment) |
| A wipe in the storm got no time for an outage's bytes | [The link was full throughout](bugs/recovery-is-late.md#a-full-link) |
| Any `node-down` alarm that was raised beside a poor site blamed a sound node | In seed 612 a wiped node's alarm had joined the site's, and kept its kind when the site raised it again. That now passes if the node had been down since it opened, and the reason names no storage node |
| The simulator added replicas with no control process alive | [No command can](bugs/added-replica-lacked-a-danger.md) |

## Left as they were

These were read, and not tried without their excuse. None is for a bug that has since been fixed in code that the simulator runs.

| Check | Why it stays |
|---|---|
| The grace for a late danger grows with the backlog | The product still rations its looks at the past |
| Sealing at the default `seal_after` is checked only in long runs | No segment is due sooner |
| Refills earn time on a busy link, and readings after a break get a minute | The link and the radio bound them |
| An action may go with every disk that had it, and an unconfirmed enrolment may stick or vanish | Neither is promised |
| A wrong control clock may shift a window by 3 s | The promise allows 2 s and a round trip, so on a LAN this is a second too much |
| After a fault, all of a side's readings count across a border | Carried bands have no place. It is still looser than the manual for a fault of a backup or a control process |
| A poor site excuses a stream's old label where it has a shard's only replica | The simulator does not run `httpapi`, which gives that shard up |
| A missed guard leaves the exit status at 0 | Scripts rely on it |
| One plant about a clock that ran ahead is caught by a test, and not by the campaign | The campaign was not given a draw for it |
