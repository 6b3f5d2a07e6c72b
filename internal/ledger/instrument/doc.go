// Package instrument is the account of fixed instruments, whose readings are posted to the control center.
// It has what is declared (Catalog), the form of a post (Run), what has been posted (Table) and the answers (Account).
//
// An instrument's readings are a set of times and values. A post only adds to that set, so posts may be read twice and in any
// order, and replicas that have read the same posts give the same answers. Package shard/posts keeps them on several disks.
//
// A reading fills the slot that is nearest to its time. So a device need not be punctual, and may report more often than it owes.
package instrument
