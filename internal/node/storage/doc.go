// Package storage is a storage node: primary for its own subregion and backup
// for its neighbours. It is a state machine that reads no clock and does no
// I/O but through its Disk.
//
// Its only peers are control processes, which it trusts. They carry its batches
// to its backups and their shares back, and ration what a neighbour can make it store.
//
// A node needs no recovery mode. Each start writes a chain of its own, so it
// can take readings at once while it copies back what it lacks; the control
// center keeps the subregion unavailable until that is done.
//
// # Shares and notes
//
// The primary cannot check a share. So a resend gets the other backup's, and once most receipts with one backup's
// share bring a resend, the other's is used for ten minutes. Either waits up to 2 s for it. One backup's shares
// serve a whole pack.
//
// A node whose backups are both out can give no receipt, so it answers every report with a note, for as long as the
// control center hears it.
//
// # Lulls among few sensors
//
// Where few sensors are in range they often all walk out of it, which no process can tell from a cut. So with n in
// range on average, the subregion is unavailable for about e^−n of the time with no fault: 0.3% with 30 sensors in
// 500 m, and 1.6% with 20. With fewer than 8 in range (40 sensors by default, 20 in the long layout), the node-down
// alarm and the detector count a loss of contact only once it has lasted. That takes the longest of 9 s, the time in
// which nine reports are due, and 45 s × (12 / n − 1) up to ten minutes. With fewer than 4 in range, answers wait
// for that long too.
package storage
