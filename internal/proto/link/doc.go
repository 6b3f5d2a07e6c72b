// Package link carries messages across a storage node's backhaul, in packets
// that may be lost, doubled or overtaken. It is a state machine that reads no
// clock, so the simulator sends the very packets that a cluster does.
//
// A storage node has one End, with a session for each control process, and so
// one scheduler sees all that leaves it. Every link is treated alike:
//
//   - A sign of life goes at once, and is never sent again. Its sender asks anew.
//   - Any other message joins a stream, which is chosen by its class and log. A
//     stream delivers in order and without loss for as long as the session lasts,
//     unless it is too long to take the message at all.
//   - Streams share the link by weight, so none can starve another. Together they
//     keep to a window that leaves the link's own queue short.
//   - A session that is held up beyond the link has a window of its own, and so holds up no other.
//
// # Classes and their shares of a full link
//
// Fresh has new batches, shares and receipts, and a weight of 8. Records has office logs, audits, challenges and
// revisions, and 4. Backlog has fetched batches, and 2. Segments has 1, and so have notes of revisions over 8 KB.
//
// All streams keep to a window that narrows once packets queue for 80 ms. Each control process has its own window,
// so one that does not lead a node sends it segments in small pieces, one at a time, and rests while they queue.
package link
