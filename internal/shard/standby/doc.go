// Package standby decides when a shard's standby wakes, and when it goes back to sleep. It is a state machine that
// reads no clock. Package control feeds it, and does what it decides. journal/standby.md has the reasons.
//
// A standby is a control process that reads no log, leads no storage node and answers no query. It only keeps its
// revisions current. The ledger follows from the logs in any order, so an extra replica is safe, and a takeover needs
// no election and no fence. Waking by mistake costs bytes and CPU, and nothing else.
//
// # Invariants
//
//   - Each waking and each sleep is a revision. From the one to the other, the standby is a replica in every quorum.
//   - It confirms nothing until most of its storage nodes have its waking on disk. So a replica that hears most of
//     them, and knows of no waking, need not ask it.
//   - It sleeps only once every replica has all its records. It then empties its store, so asleep it has none.
//   - The standbys of one machine wake in turn, so that no common cause can wake them all at once.
package standby
