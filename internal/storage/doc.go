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
// A report gets a wait note if its answer is 0.2 s later than usual, and as soon as its batch is due while batches stand
// in a queue. What is usual is the median of one batch in each of the last seven periods, and at most 1.5 s.
//
// # Lulls among few sensors
//
// Where few sensors are in range they often all walk out of it, which no process can tell from a cut. So with n in
// range on average, the subregion is unavailable for about e^−n of the time with no fault: 0.3% with 30 sensors in
// 500 m, and 1.6% with 20. With fewer than 8 in range (40 sensors by default, 20 in the long layout), the node-down
// alarm and the detector count a loss of contact only once it has lasted. That takes the longest of 9 s, the time in
// which nine reports are due, and 45 s × (12 / n − 1) up to ten minutes. With fewer than 4 in range, answers wait
// for that long too.
//
// # Batches and receipts
//
// Each start of a node is an incarnation with a random id. Every batch goes to both backups, so losing one costs no
// switch. A sensor's receipt is the primary's share XOR one backup's. Each share is an HMAC of the report's exact
// bytes, made only after that node's sync.
//
// A node also logs any report that it hears for a neighbour, and gives the sensor a custody note. The primary finds
// the report in its copy of that log, and adopts it.
//
// # Cut off from the control center
//
// A node that is cut off goes on logging, and answers with custody notes in place of receipts. Those rest on one
// disk, so a sensor still sends the reading to a backup if one answers first. After the repair it begins a new
// chain with its latest alarming readings, so fresh batches are shown and acknowledged at once while the backlog follows. The subregion is available
// again once the control center has read the backlog. While all of a subregion's holders are out, operators' actions
// are confirmed on two replicas' disks instead, except for an enrolment.
//
// A node that was held up for 3 s or more logs each reading of that time once too: see waking.go.
//
// # Noticing a cut
//
// A cut of the backhaul shows at the next query. A node also calls itself impaired while both backups are down, or
// have confirmed no batch for 8 s.
//
// A node that is cut from only its radio still answers probes, so it must report the cut itself. It sends empty
// frames to sensors that it has heard lately, and only their link acknowledgements count as contact, which shows a
// cut in either direction. After 2.5 s without contact, its subregion is unavailable.
package storage
