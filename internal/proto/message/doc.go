// Package message is the messages between storage nodes and control processes, and
// among control processes. Storage nodes never talk to each other. Links are
// authenticated, and package link says which messages keep their order. Any may
// be lost when a link breaks, and nothing here relies on one arriving.
//
// # Bounds on a storage node's messages
//
//   - Reply to a probe: 16 KiB, 10 different logs, and 16 tips of each. A longer log gives a digest of all its tips.
//   - New batch: Of the node's own log, with at most 512 reports.
//   - Fetched batches: Only for the one fetch that is awaited, and of its log. A reply with one that begins after 96
//     KiB is dropped unparsed.
//   - Batches that bring nothing new: 500 a second. Beyond that, the fetch is sent again later.
//   - Page of tips: Only for the listing under way, with 1,024 tips, none numbered 0. A listing that outgrows the
//     process's own copy by 2,048 tips begins again.
//   - Batch that tells of sealed hours: Each hour is decoded once after a start, and 32 at most for one fetch. The
//     batch is fetched again until all are done.
//   - Shares or receipts: 512 in a message, within the ration for that neighbour. A gateway sends a neighbour's
//     receipts only for that neighbour's own reports.
//   - Statement: 1 MiB, only for an open inquiry, and at most twice as long as its contents need.
//   - Replies to challenges: A subregion's together get as much as its log's ration. Further challenges wait.
//   - Carried digests: 128 a second, of the last 65 minutes, and two versions of a slot.
//   - Datagram from a new address: Until its token is echoed, three bytes go there for each that comes, and 16 KiB
//     more once in 10 s.
//   - Piece of a segment: 16 KiB, and only if asked for.
//   - Horizon: 256 KiB.
//   - Horizons, vitals, confirmations of records and notes with revisions: 500 a second
//     together. Vitals and confirmations are passed on only if they fit a packet.
//   - Any frame: 4 MiB for fetched batches, segments and revisions, and 64 KiB for a kind with no size above. A kind
//     that only control processes send is dropped.
//   - Chunks that have overtaken a lost packet: 75 KiB in all, which is what an honest node can have under way. More
//     ends the session.
//   - Frames of any kind: 2,000 a second beyond the first of each packet, and each 16 KiB counts as one more. The
//     rest wait in order. While 1 MiB waits, packets go unacknowledged and are sent again.
//
// One goroutine reads all nodes' packets, in turn. It handles a packet's frames only if they are at most four, of
// 2,400 bytes together. Others go to a goroutine of that node's own, and so do all while it is behind.
// Once 256 KiB of a node's messages wait for the process's lock, its packets go unacknowledged too.
//
// An honest node keeps the changes in its reply to a probe within one packet. If a neighbour moves too many chains
// for that, the reply gives only that log's digest, and only that subregion waits for the tips to be listed. A
// follower that cannot reach a node gets the tips from its leader, and checks them against the digest.
package message
