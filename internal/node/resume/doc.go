// Package resume lets a stream's reader go on at any replica after a break.
//
// Each replica knows when it came to know of each reading: see package arrivals. A label's id says, for every subregion
// and every replica, a time such that the reader has been sent all which that replica knew before. Mostly one time does for all.
// See journal/resuming.md.
//
// # When a label says missed, and what that covers
//
//   - A part was unavailable for longer than the window: That time.
//   - A break left over 100,000 entries, shared among the shards, or more than your link carries in 10 s. Or they
//     reached the replica as sealed history: Those that were not sent.
//   - The id is over 7 days old, older than the replica's disk, or from another query, network or restore. Or a
//     shard is down: Everything since your first window.
//
// An id has about 70 characters, and 512 at most. One that is damaged gets status 400.
package resume
