// Package paths judges a control process's ways to storage: through each of its peers, and by its own links.
//
// Two questions are kept apart. Whether a peer delivers late, each process sees for itself, and it then
// turns to its own links at once. Whose fault that is takes a comparison of those links, and the
// replica that loses it stands back. Neither decides a label: a reply is fresh whoever carried it.
//
// # Who leads
//
// Each process tells its replicas every 50 ms, and other shards every 300, which nodes are answering it, and follows the first peer that says so. If
// none does, it probes the node itself. Two leaders harm no answer, so no agreement is needed. A peer
// whose words have taken over 300 ms there and back for a second counts as dead, until they have been prompt for 15
// s. The replicas then probe the same 20 nodes once a second, and the one with clearly worse links stands back.
// While a subregion's primary is out, the processes offer each other their copies of its log, so one that has been
// away still gets the rows.
//
// # What users see in the corners of a poor site
//
//   - The site is poor, but less than 300 ms late: Nothing, but for answers that are so much slower.
//   - Its link carries next to nothing: It counts as cut off, and may say so in a node-down alarm that names itself.
//   - It is lossy, and has no replica that it hears promptly: A node-down alarm waits for a minute.
//   - Only the link between the sites is slow: Each uses its own links, which about doubles the storage links'
//     bytes. No alarm.
//   - The sound site then dies too: The poor one takes over within 10 s. If its round trip has only just grown,
//     parts may be unavailable for about half a minute.
//
// # Leaders and followers
//
// One control process of its shard leads each node. Only the leader probes the node and audits it. The node sends
// each batch to its leader, which passes it on to the other control processes and, by their leaders, to the two
// backups. The backups' shares of the receipts come back the same way. So a further replica, or a neighbouring
// shard, costs a node only a keep-alive.
//
// When a follower has a query, it asks the leader. The leader answers from a probe that it sends afterwards, and
// passes on all that the node has claimed. The follower reads all of that before it answers. One message serves many
// queries, and all followers share the leader's probes.
package paths
