// Package budget shares out a control process's one lock. A probe and its reply both need it, so every
// answer waits for whoever has it. Lock measures that, and Queue keeps background work to short turns with rests between.
//
// No reader of a link waits for the lock. Grace says how much longer replies may take in a process that is short of CPU.
//
// # What else stays out of a probe's way
//
// Sealing, the detector and checkpoints take turns in short steps. After each step they rest twice as long as it took.
// Judging danger has a queue of its own. Its rules are tried, and segments are compressed, without the lock.
//
// Writes wait in memory for a slow disk, and an action is confirmed only once it is synced. A sync that takes 30 s
// raises a disk alarm. With 32 MB waiting, the process stops sealing and fetching segments. With 64 MB it fetches no
// backlog, and with 256 MB it waits for the disk.
package budget
