// Package history looks after a control process's old readings. It seals them into segments, deletes the originals
// once those are safe, and signs the horizons by which both expire. Package catalog keeps the segments' copies.
//
// # Sealing and judging
//
// Sealing does not wait for readings to be judged for danger. A process judges whatever a segment brings that is new
// to it, if the segment was made since its disk was new. Of older ones it judges those whose entry says that judging
// was left to do, or that an alarm had yet to reach every holder. A time that was judged while some segment was
// still to come is judged again with it.
//
// # A lost list of segments
//
// The list of a subregion's segments is in its office log, on the same three nodes. If that is lost too, the alarm
// says that the subregion's oldest history is missing while others have theirs. It cannot name each hour, and no
// hour is then marked suspect.
package history
