// Package sheet lets a stream know which rows it has sent, without a copy of them.
//
// A sheet is the rows of one subregion and period whose values lie in some bands. It never changes, and a process has
// each only once, however many streams refer to it and whichever replica made it. So two references are equal
// exactly if the rows are, and a stream that compares two lists of them reads only the sheets that differ.
//
// A list of sheets is always in order of subregion and then period. See journal/stream-cursors.md.
// An outage's gaps go in sheets too: see OfGaps.
package sheet
