// Package catalog is a control process's account of segments: which exist, which
// it has read, and which storage nodes hold them. It offers each new segment to
// all its holders, fetches those that the process lacks, newest first, and
// checks and repairs the copies of the nodes that it leads.
// It is a state machine that reads no clock.
//
// # Proving copies again
//
// Holders must prove their copies again in a round of at most twice seal_after. With over 3,600 copies on a node,
// which is 50 days by default, the pace stays and the round grows: ten years take 24 days. A node that restarts
// proves them all, at 40 a second for the shard.
package catalog
