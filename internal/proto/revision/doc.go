// Package revision is how a running network changes. A revision is one signed,
// numbered change. Every node keeps all of them in a Book and passes them on,
// and what is in force follows from the set alone, in whatever order it came.
//
// So only an amendment of the plan needs agreement: see Claim. Any two others that are made
// at once may share a number: both count, and each kind of change says how two of its kind combine.
//
// # When a control process refuses named tokens
//
// Each of these takes two failures. Clients move on to another control process by themselves. If none will do, use a
// built-in token, which gets queries, alarms and actions as usual.
//
// For each state: in brackets, what ends the refusal, and then what holds meanwhile.
//
//   - Has been stopped or paused (A storage node, or every process of its shard and those beside it, has told it
//     their revisions): After a pause, it keeps what only an operator may read from the built-in token too, for 16 s.
//   - Has a new disk or a copy of one, as after a wipe, a move or a restore, or has lost its revisions.json (Every
//     other replica of its shard has given it their revisions, since the two may have confirmed one while storage was
//     out. Where shards have no replicas, that is every process): Its lists, rules and settings are marked Levee-Degraded. It takes a token that you add through it, until
//     it restarts.
//
// # When a token ends
//
// An acknowledgement whose time cannot be known is withdrawn if it may have come after the end.
//
// levee tokens rotate and levee rekey date the end by the control center's clock. If no control process can vouch
// for the time, they use their own machine's and print it, or the date of the last action in the operator log if
// that is later, and not ahead of the control center's clock. That date is only for the operator log. The old token
// then ends when a control process learns of the change, and that process signs a revision which says when.
//
// # Spreading revisions
//
// A control process signs changes to named tokens and danger rules, and revocations of sensors. It also signs the
// URL that levee up --webhook gave it, which is encrypted and makes no entry in the log.
//
//   - A node that starts takes nothing from another until two peers have told it all that they know, since one could
//     be a thief.
//
//   - If a control process has heard only one storage node for 15 s, and has kept its disk, another control process
//     will do as the second. In a network with no other, its own disk does. Failing that it keeps nothing of the
//     node's logs, but takes the alarming readings as carried, since their tags prove them.
//
//   - New keys and built-in tokens follow from how many there have been. If another copy of the directory has made
//     the same rotation or rekey, the command or levee revisions publish exits with 1, and names the one to give
//     again.
//
// # The turns of a change of the plan
//
// Growth and changes of settings take turns. Each makes three revisions, of which the operator log lists the second.
//
// For each: in brackets, when the command goes on, and then what holds if it stops there.
//
//   - A claim, which ends every earlier turn (Every control process and most storage nodes have it, and have told
//     what they know): Nothing has changed.
//   - The change (A control process has taken it. None takes it after a later claim, or growth within 20 s of its
//     first period): It comes into force by itself. Added processes and sensors stay off until a command finishes
//     it.
//   - Its settlement (Every control process runs under the new plan, and most storage nodes have it): Nothing can
//     displace it. Added sensors may still lack their keys.
//
// A change needs every control process and most storage nodes. The storage nodes remember it for control processes
// that lose their disks. A setting can do without a process whose twin reaches most of their storage nodes, unless
// another change is under way.
//
// # A rotation or rekey that exits with 3
//
// The change is signed and printed, but unconfirmed, in two cases.
//
// A network of one machine may not be running in that directory. The change takes effect when it starts there. If it
// runs from a copy, the command must be given in that.
//
// Or no storage node is in reach, and the network runs on many machines or in another directory. The change is in
// force, but a control process that loses its disk may forget it, until levee revisions publish reaches a storage
// node.
//
// # What a revoked token can still do
//
// A part of the network that has missed a revocation, and still has two processes, goes on taking changes from that
// token. When the parts meet, those changes are judged again:
//
//   - Added a token, or applied rules: That is void, and so is whatever the new token did.
//   - Revoked a token or a sensor: That stays, since no lock-out is ever undone.
//   - Acknowledged or cleared an alarm, or retired a sensor: That is withdrawn, unless it came within 5 s of the
//     end. The alarm asks again, the sensor's slots are gaps, and the operator log has a withdraw entry.
//   - Wrote a note, or enrolled a sensor: That stays, since it hides nothing.
//
// A void revision stays in the operator log; levee tokens list and levee rules show what is in force. What a token
// did earlier stays, so after a theft revoke the tokens that it added too.
//
// # When a command succeeds
//
//   - A command succeeds once its revision is on a control process's disk and a storage node's. While storage is
//     out, two control processes' will do, except for a revocation, rules, a rotation or a rekey: those are then in
//     force, but not confirmed. It names any control process that it did not reach.
//   - A revocation, rules, a rotation or a rekey must also be held by every shard: on the disks of all its replicas, or
//     of one and most of its storage nodes. Otherwise the command names the shards that lack it, and exits with 3.
//   - A control process that reaches no other process refuses every change with 503. If it has kept running it still
//     answers queries, even for a token that has been revoked meanwhile. It gives out the webhook's key only if it
//     reaches every other control process, or else all its storage nodes and a process of each other shard.
//   - If the power fails during a command, give it again. levee revisions publish sends on whatever the root has
//     already signed.
//
// # A change of the plan that breaks off, or removes a replica
//
// If a command that adds subregions stops after its claim, a control process that is out of reach may have taken the
// change. From its first period, the subregions that the added sensors could reach are then unavailable until that
// process returns or is replaced. If no control process then has the change, it is void: the processes that had
// taken it up go back to the plan before, and the command can be given again.
//
// Lowering the replicas also needs all copies of every subregion. One replica that is being removed may be out. Its
// folder is then kept, since it may have something that no other disk has: add it again to bring that back, or
// delete the folder. A removed replica's certificate opens nothing. Its machine still has the built-in tokens, so
// rekey it if that may be in other hands.
//
// # A new disk beside a process that is gone
//
// A control process refuses named tokens until it has caught up. With a new disk it may also lack danger rules, so
// look at levee rules, and apply them again if they are old. If the other process is gone for good, replace it, or
// wipe and restart it. Whatever only the two lost disks had is then lost, so first repeat the revocations and rules
// that were never confirmed.
package revision
