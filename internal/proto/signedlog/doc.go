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
//   - A copy holds each branch whole, from its chain's floor to its tip.
//   - A floor rises only by a Horizon that the Authority has signed, and never falls within an era.
//   - An honest node signs a Statement only while it holds the log up to the position asked about. So a
//     batch and a Statement that leaves out one of its rows prove cheating: see Withheld.
//
// # Branches
//
// A log may have any number of chains and branches, because no message has to describe them all.
package signedlog
