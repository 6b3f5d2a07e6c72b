// Package clock keeps time for a control process whose wall clock may be wrong,
// by any amount and in either direction. It holds that clock against three
// others: the storage nodes', which come with every reply to a probe, the other
// control processes', and the sensors', which date their reports. The file rule.go weighs them.
//
// # Who decides, first to last
//
// A storage node uses its clock only to time intervals, and counts as a pause whatever more has passed by the
// control center's.  Its timers run on a separate time that never goes back.
//
//   - Most of the roster, in one period: The clock is wrong if their reports arrive before their dates, or far too
//     late.
//   - Most of all the storage nodes: It is wrong if they put it more than 2 s off. They may all share one wrong
//     source, so most of the roster can overrule them with reports that come on time at the first sending.
//   - In an outage, the sensors that are heard: It is right if their reports come on time, and not if most come
//     early, or all that have come for some seconds.
//   - Then the nodes that answer: Each has a vote, and the other control processes have one between them. A tie
//     leaves the clock unchecked, unless those processes agree with it.
//   - Nobody: The last verdict stands, unless the clock gains over 2 s on the monotonic clock.
//
// # Starts, leaps and dates
//
// Servers that start or step back together may share a wrong time. So after a start, or a large step back, a
// process's parts are unavailable until more sensors have sent a fresh report that fits its clock than one that is
// early. A starting process waits up to 10 s for that before it serves. After a stop of over 15 s, its clock is
// unchecked meanwhile, unless a recent report is in the logs.
//
// When other clocks leap ahead, the process's own may have stopped. It drops what was said for it until then, and
// asks again. An operator's change is dated only once another server, asked after the request came, has vouched for
// the clock. While storage is out, the other replica will do. If their clocks then differ and nothing shows which is
// right, only acknowledgements and notes go on. They get the earlier of the two dates, unless that clock has been
// found slow, or is before the operator log's last entry or a time that is known to have passed. Once storage has
// checked its clock, a replica that saw such an acknowledgement taken records when that really was. If none has
// within 15 s, as after both have restarted, the later of the two dates is recorded. That time counts if its token
// was revoked.
//
// # Agreement on deleting
//
// Readings expire, and are sealed, only while a control clock is in step and most of the shard's sensors have lately
// reported. The age is counted from the earlier of the two times. Most of the shard's storage nodes, and every live
// replica, must then confirm that they know of no later settings. Without that agreement the data is kept, and a
// clock alarm says so, unless a third of the shard's subregions have a node-down alarm. Nodes that only hear no
// sensor do not count.
//
// # Errors that can pass
//
//   - An error of up to 2 s and a backhaul round trip passes. It moves the window and the watermark by that much,
//     and the answer states both.
//   - If all the servers are wrong together, answers use their time while no sensor is heard. They are unavailable
//     if the servers started so, or stepped back. If they creep there, or step by under 7 s, an error of up to 15 s
//     fast or 6 s slow can pass.
//   - In an outage, if a control clock stops together with every node that answers, that shows after 5 s at the
//     default density. If they creep behind together, it can take a period.
//   - A machine that wakes learns the time from the first replies, and refuses a query during which it does, or its
//     clock is set. If no reply comes, its own shard's parts are unavailable, for the window that it thinks is the
//     present. Where it has a replica, each list waits for another server's time, and has the header Levee-Degraded
//     unless that agrees. So does the refusal of a window that ends at the present, which is a 503 unless that agrees,
//     and /readyz after a stall. A sleep that stops the monotonic clock too shows in /readyz only with the first reply.
//   - If a running process's clock stands still, or nearly, the process goes on at half the pace of the monotonic
//     clock. It then raises alarms as one with a slow clock does. If quick steps back put a clock right, the process
//     may be up to 2 s ahead of it for 3 s.
//   - If most storage nodes are wrong in one direction, a control process that starts stands aside for about a
//     period, until the sensors overrule them.
//
// # While the clock is wrong
//
// A process whose clock is slow or fast refuses queries. It still raises danger alarms, and other shards still get
// its alarms and readings, in unavailable parts, and take acknowledgements for it. Put the clock right, by a step or
// by slewing, and it returns by itself. If all the servers were over 10 s fast together, the control processes
// restart themselves in turn once they are put right. unchecked means that it has no verdict: it has just started,
// its clock has jumped, or the other clocks are split. A machine that was suspended with its clock counts as slow.
//
// While storage is out, the replicas check each other, so acknowledgements and other changes go on. If both have
// restarted and their clocks differ, or one has crept away, neither can tell which is right. Both then refuse
// changes until a storage node answers, except for acknowledgements and notes. Put the wrong clock right and restart
// that process alone, or restore one node's link.
package clock
