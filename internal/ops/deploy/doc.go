// Package deploy is a network as its operators keep it on disk: the plan, the certificate
// authority and every process's keys, which machine runs what, and moves between machines.
//
// # Moving processes between machines
//
// A moved control process has a minute to be reached by each of its nodes, and a moved storage node as long to reach
// each replica of its shard. A link that was missing before the change is not waited for. Each subregion that was up
// before must be up again within 30 s of having its copies, and before more is moved, unless its own node or sensors
// have yet to move. Otherwise the command names the node, keeps the old stores and exits with status 3: the new
// machine may not reach the radio or the other machines. Repair that, or apply the earlier list. If the cause lies
// elsewhere, such as sensors that have drowned meanwhile, --ignore-down goes on. That loses no reading. Copying has
// no time limit, but a copy that is lacking because its node is down ends the command after a minute, with status 3
// and that node's name. Repair the node, or switch its machine off. The machines remember which subregions were up,
// so the same holds if the command is given again from another copy of the directory.
//
// If the old machine does not answer, the process starts empty and copies its data back. That is refused if the node
// is in fact up or a neighbour's machine is silent too, since its store may have the only copy of a reading. In a
// restored network it is also refused if all of a shard's replicas are silent and their restored shares are gone.
// A process that starts from such a share must show that it has every kept answer, or its old machine is not removed.
// --force goes on regardless, and whatever only that store has is lost. It does not skip the wait above.
//
// The command exits with status 3 if a machine did not answer. Status 3 also means that another operator's grow has
// meanwhile put a process on a machine that is to go: keep that running, and apply again.
//
// A control or radio process that moves in takes the machine's lowest free port, so leave a few spare ones open.
//
// # A growth that breaks off
//
// If the command breaks off, the added sensors may stay off, and their slots show as gaps. Give it again: all but
// the last few seconds of that time then count as before they began, and answers next door count them as retired for
// it.
//
// # Calls to a machine behind NAT
//
// A storage machine keeps one idle connection to a control machine, through which it is called. Each call has its
// own TLS from end to end, so the control machine cannot read the keys that pass through it. After a change of
// address, the machine can be called again within about 35 s.
//
// # Further files of the directory
//
//   - unchecked.json: Rotations and rekeys that were signed there, until the network has confirmed them.
//
//   - machine.json: In a share, the machine's own certificate.
//
// In cluster.json, a process that has died has null for its pid. control lists the URLs shard by shard, and once the
// replicas have changed, control_numbers gives each one's number.
//
// # When an upgrade does not go through
//
//   - A machine lacks your very binary (on another platform, your version), cannot run it, or lacks space or hard
//     links for the copy (status 1): The command names it, and changes nothing. It wants about 270 MB free, and a
//     tenth of the stores' size.
//   - A machine is out (status 3): The rest are upgraded. Two releases do not talk, so give the command again when
//     it is back.
//   - A machine does not answer, but its subregions are up, or no control machine of a shard answers (status 3):
//     Nothing changes. --leave-behind goes on, and those subregions are unavailable until their machines follow.
//   - A process of the new release fails to start (status 1): The machines go back to the old program, and lose
//     nothing. Install that again.
//   - The network is not answering after a minute (status 3): The command says what it waits for. Give it again to
//     wait longer, or go back. If the upgrade is not the cause, add --ignore-down.
//
// The simulated sensors keep their flash and lose their memory. So a few readings of that moment come late, and some
// have fewer witnesses. A machine that reboots starts whatever is installed, and keeps no copy. levee status names
// the processes that are refused for their release.
//
// # A control machine that must stay
//
// While a storage machine is away, a control machine that is to go must keep running, since the storage machine may
// know no other to dial. If all that it knows are lost, copy network.json* to it from authority/hosts/NAME.
package deploy
