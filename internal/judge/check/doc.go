// Package check holds answers and alarms against what really happened. It is
// written from the documented promises and shares no verdict logic with the
// control center: it knows the truth log, the public API and nothing else.
//
// # Stories
//
// A run of the scenario hurricane prints each ask with its reason, a timeline, and whether these held:
//
//   - promises, guards: None is broken or missed.
//   - readings: Queries return them all in the end, but for those that dead or captured sensors kept. They are asked
//     for until three minutes bring no more.
//   - time to surface: Where the node has its link, p99 is within 2 s, and within 5 s in the worst minute.
//   - floods: Each subregion whose true readings met a rule got an alarm.
//   - honest nodes: None was accused.
//   - memory: Each role's largest process ends within a tenth of its highest in the first half. It takes 8 hours to
//     tell.
//   - asks: An operator who acknowledges everything is asked only for a new place, level or size, a reminder or a
//     backlog.
//
// # What is checked
//
// Every answer, and every label of a stream, is held against the five promises and against these further rules:
//
//   - Every slot is accounted for. Each reading that was taken and is in range is a row or a gap, even if nobody
//     heard it. So is each slot of a dead sensor.
//   - The answer is true. Its window, rows, bands, places, counts and labels fit the query, the truth and each
//     other. The watermark keeps up, and nothing expires early.
//   - Alarms are real, and are raised. A danger or silence alarm has a true cause, and a true cause has an alarm in
//     time. A danger after a calm asks again, and so do deaths after a clear. Alarming readings come out of an
//     outage.
//   - Nobody is framed. No honest node is proven a cheat, and no misbehaviour alarm opens far from any attacker. The
//     detector is statistical, so a long enough run breaks the second rule.
//   - Records are kept. No control process forgets an alarm or an operator's action, even after a crash or with an
//     empty disk.
//
// An overview or a reply of /v1/latest is held to the rules for an answer's window and labels. An overview's part may count
// only readings that were taken, and if it is complete, must count all that are stored. A latest value must have been read,
// and no complete part may hold a newer one. An overview by district must label each subregion once, and a district must count
// all that its complete subregions have stored. Of latest values without parts, it is checked only that they were read.
//
// The checker excuses a stored reading only if its primary and a backup failed together and every disk known to have
// had it is gone or out of reach. Even then the reading may not be missing from a complete answer. It does not check
// the wording of reasons, the number of witnesses in a gap, or the challenges behind lost-in-transit.
//
// # Truth from many machines
//
// The check of a zone needs the truth folders of the storage and control machines, as further directories. A fault
// that no levee up saw, such as a power cut or a partition, needs a line for each process in any truth/*.jsonl. The
// process's next start ends it.
//
//	{"event":"fault","what":"cut","who":"storage 2","subregion":2,"at":"2027-01-05T07:11:49.700Z"}
package check
