// Package flash keeps a sensor's readings in its flash, from when they are taken until they have a receipt. It
// lets go of one sooner only when no page is blank or its bytes are damaged, and then counts it. Memory holds a few bits for each reading.
// The flash also has a page for each storage node that the sensor knows to have been rekeyed, and one that marks an installed spare.
//
// # What is counted as dropped
//
// A sensor tells how many readings it has dropped. It includes any that arrived but had no receipt, and any that
// fail their checksum.
//
// # A full or lost flash
//
// When it is full, readings go 26 at a time: ordinary ones before alarming ones, then those that a node has logged,
// then the oldest. Their slots stay gaps. The sensor counts them, and tells the count under its tag. levee status,
// levee sensors --state any and the metric levee_readings_dropped_total show it.
//
// A simulated sensor's flash is in data/flash in its process's folder, at 10 bytes a reading. That outlasts a kill
// and moves with the process, and is synced each second, but not backed up. If the file is lost or cut short, its readings
// stay gaps and are not counted as dropped.
package flash
