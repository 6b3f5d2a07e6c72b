// Package httpapi has the routes of the HTTP API, and their handlers. A control process and a gateway both serve it, and
// process.go has all that differs between them. Any server takes any request. It answers for its own shard, and asks the
// others through a gateway's core: see fanout.go, and question.go for their side. What is another's business it passes
// on: see pass_on.go.
//
// Whole jobs lie beside it: package peer knows the other servers, stream runs the standing queries, paging posts the
// alarms, keeper keeps answers, admit shares out the server, and export writes the formats.
//
// Invariants:
//   - All parts of an answer have one window and one watermark, which the process that took the request
//     sets.
//   - A shard that does not answer makes its own subregions unavailable, and no others.
//   - Overload refuses a whole request. It changes no label, unless fewer than half of a wide query's shards have it,
//     or the query is a round of a national stream.
//   - Silence is not overload. A call that times out counts as refused only if a process says that it is overloaded.
//   - A response that breaks off ends its connection, so a client cannot take a part for the whole.
//   - A change is reported as done only once it is on two disks.
//
// # Repeated actions
//
// A repeat with the same request_id covers no more of an alarm than the first try did, and gets 409 if it would undo
// later rules, a later order or a later change of a token, or retire a sensor that has been heard since. To add a
// revoked secret again, give a new request_id. That takes a replica which has heard of the first try, so give shown
// too.
//
// While 64 or more records wait at a process to be confirmed, the repeat of a retirement or enrolment that is among
// them gets 503, for up to 30 s. The first try stays filed. Orders given one at a time cause too few for that.
//
// Actions count in the order in which the control center took them.
//
// # What a list may lack
//
// A list asks the shards that it names: see records.go. It names what it may lack of those in
// unreachable. That includes subregions whose alarms and actions the process has
// not compared with their holders, or with every replica, since the request arrived. So a subregion is named while a
// replica and one of its holders, or two replicas, are out of reach. It is also named while one of its holders is
// out of reach, if a replica has started since that was last read. And it is named while one replica is out of
// reach, if another has a new disk, or a copy of its files, and has not met it since. The operator log also names
// two shards' subregions while a process of each is down, or one is down and the other has had a new or copied disk
// since.
//
// # Degraded replies
//
// A replica that has lost its storage links answers through another. If it reaches neither, even if it still hears
// them, it gives its unavailable answers the status 503, so that a proxy asks the next. The header Levee-Degraded
// marks any reply for which another replica may know better. That includes one about a shard that the process cannot
// reach, unless its other replicas cannot either. If Levee-Doubts is from 8 to 15, ask only those replicas, since
// another shard's process may lack this one's subregions. Such an answer has the status 503 only while a ready
// replica says that it reaches every shard of the answer that this process does, and more. That begins about 4 s
// after the process finds the cut, and ends within 2 s of the replica's death, or of a cut between the two. While it holds for the whole levee, the process's status calls it not-ready, though
// /readyz passes it. If every replica's list is so marked, keep the one whose Levee-Doubts is lowest, as the Go
// client and the console do. A process that has just started or is cut off answers 503, not 401, to a token that it
// has never heard of, unless another that has caught up does not know it either.
//
// An answer or a stream's label is marked in the same way if it has unavailable parts that one replica of another shard has
// marked, while the other gave no reply or was overloaded.
//
// A replica that is ready may still be reading sealed history, as after a new disk. It marks the answers that rest on that, and gives
// them the status 503 while a ready replica has it all. For a minute after a start, a pause, a cut or a time when it was far shorter
// of CPU than a replica, it also marks a part whose log or audit is behind.
// After a pause it marks silent slots until it has read the logs next door.
//
// # Compression
//
// Large answers and series are always compressed for a client that asks. Other replies get a quarter of the cores for clients
// 5 ms or more away, and a sixty-fourth for nearer ones, a proxy among them. Beyond that, they come plain.
//
// # Series
//
// A subregion that was added later has started: its earlier steps are unavailable, and do not count towards the
// label of the whole.
//
// # Alarms in a partition
//
// Control replicas share alarms directly and through storage. If a partition cuts both ways, an alarm that one raises
// shows at the other only after the heal. Another shard's process shows it only when that replica is the one
// that answers.
package httpapi
