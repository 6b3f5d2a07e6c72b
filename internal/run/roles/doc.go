// Package roles puts together each process of a cluster. It gives a daemon its
// keys and files, and the simulator's part: the radio, attackers and faults.
//
// # Copying a replica's store
//
// The replica must have caught up, and be of the same era and release. It sends its store as of one moment, with its
// revisions, at up to 250 MB/s, and slows down once that queues for 20 ms on its link. The copy is checked against
// its checksums, and loses the replica's notes about itself, such as what that has told the webhook. Only then does
// it become the store, so a crash leaves the disk empty.
//
// The process reads the logs instead if:
//
//   - no replica offers a copy within 3 s, or the copy stalls for that long;
//   - the copy falls 3 s behind 8 MB/s, or behind the pace that would end it in two minutes;
//   - the copy does not fit, or fails its checks, or one proved damaged within an hour.
package roles
