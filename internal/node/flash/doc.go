// Package flash keeps a sensor's readings in its flash, from when they are taken until they have a receipt. It
// lets go of one sooner only when no page is blank or its bytes are damaged, and then counts it. Memory holds a few bits for each reading.
//
// # What is counted as dropped
//
// A sensor tells how many readings it has dropped. It includes any that arrived but had no receipt, and any that
// fail their checksum.
package flash
