// Package resume lets a stream's reader go on at any replica after a break.
//
// Each replica knows when it came to know of each reading: see package arrivals. A label's id says, for every subregion
// and every replica, a time such that the reader has been sent all which that replica knew before. Mostly one time does for all.
// See journal/resuming.md.
//
// # When a label says missed, and what that covers
//
// If a part was unavailable for longer than the window, missed covers that time. A reader that resumes meanwhile, or as
// that ends, is sent the readings of the time before its break instead, as they come.
//
// It covers the entries that were not sent if a break left over 100,000, shared among the shards, or more than the
// reader's link carries in 10 s, or if they reached the replica as sealed history.
//
// It covers everything since the reader's first window if a shard is down, or if the id is over 7 days old, older
// than the replica's disk, or from another query, network or restore.
//
// An id has about 70 characters, and 512 at most. One that is damaged gets status 400.
package resume
