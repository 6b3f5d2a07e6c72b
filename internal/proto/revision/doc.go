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
//   - Has been stopped or paused (A storage node, or every other control process, has told it their revisions):
//     After a pause, it keeps what only an operator may read from the built-in token too, for 16 s.
//   - Has a new disk or a copy of one, as after a wipe, a move or a restore, or has lost its revisions.json (Every
//     other control process has given it their revisions, since the two may have confirmed one while storage was
//     out): Its lists, rules and settings are marked Levee-Degraded. It takes a token that you add through it, until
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
// that lose their disks.
package revision
