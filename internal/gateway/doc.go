// Package gateway puts a question to several shards at once, and returns a reply from each. It is the one way by
// which a read reaches another shard: a gateway process runs it, and so does every control process.
//
// The core is a state machine that is handed its time and its links, so the simulator runs it too. It never reads
// a question or a reply. Package join turns a query into questions, and their replies into an answer.
//
// It chooses among a shard's replicas by their pulses and by how soon those come. It asks a second replica when the
// first refuses, doubts its own reply, is overdue, or has become clearly worse than the second.
//
// Invariants:
//   - A question leaves after every request that shares it has arrived. So each reply rests on later probes than its request.
//   - Every request ends: each of its shards replies, refuses or is given up within the request's patience.
//   - A replica that is silent is not waited for, and one that is slow delays a request by no more than a dead one.
//   - It links only to the shards that it has been asked about, and keeps nothing that it cannot fetch again.
package gateway
