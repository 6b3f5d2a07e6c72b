// Package signedlog keeps signed logs. Primaries, backups and the control center all keep their copies
// with this code.
//
// A log is a set of batches, in one hash chain for each start of its writer. A writer that cheats may
// sign two batches with one number. These are rivals, and each begins a branch. The last batch of a
// branch is its tip. A chain's floor is the last batch that may have been deleted.
//
// Invariants:
//   - No start of a writer changes another start's chain, and every rival is kept. So two copies of a
//     log merge by union, and recovery is only copying.
//   - A copy holds each branch whole, from its chain's floor to its tip. Only a standby's may have skipped the first part.
//   - A floor rises only by a Horizon that the Authority has signed, and never falls within an era.
//   - An honest node signs a Statement only while it holds the log up to the position asked about. So a
//     batch and a Statement that leaves out one of its rows prove cheating: see Withheld.
//
// # Branches
//
// A log may have any number of chains and branches, because no message has to describe them all.
//
// # Why an honest node cannot be framed
//
// A storage node is proven a cheat only by its own Ed25519 signatures:
//
//   - a statement "as of this position, these are all the rows" that lacks an authentic row of a batch within that
//     position, not deleted by a signed horizon;
//   - a statement with a row that no such batch holds;
//   - two different batches with the same number in one chain.
//
// An honest node signs a statement only while it holds the very batches named, and otherwise refuses. Each start
// writes a new chain, so losing a disk never makes it sign one number twice. Slowness, refusal and silence give
// unavailable, never suspect. A logged report with a bad tag is discarded and proves nothing, and nor does a batch
// under a key that has been replaced. A backup's lies accuse nobody.
package signedlog
