// Package pebbledisk is a disk.Disk on Pebble, sized so that hundreds fit one
// machine. It never serves a store with a hole: see numbering.go and inspect.go.
//
// # Finding a hole
//
// Pebble alone opens some stores with a hole. So each write stores its own number and deletes the one before, and a
// hole leaves two numbers. A slow scrub also reads every checksum, to find rot in what nobody reads.
package pebbledisk
