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
//
// # The steps of sealing
//
//   - A control process writes what its ledger knows of that hour into a segment, and signs it. The ledger holds
//     only what bore a genuine tag, so no storage node can put anything into a segment.
//   - It offers the segment to all three holders. Each must hash its synced copy together with a number that it
//     cannot foresee.
//   - It files the segment's hash in the office log, from which the other replicas learn of it.
//   - It reads the batches again, on every branch, and stops at the first that says anything that the segments do
//     not.
//   - Only while every holder is up and has every segment, it signs a horizon, which lets them delete the checked
//     batches.
//
// A crash at any step leaves the originals. Segments of one hour add up by union, so replicas need not agree, and a
// reading that comes weeks late goes into a small further segment.
//
// A segment keeps every version of every reading, and every missing reading's band, witnesses and signed replies. It
// drops the sensors' tags, and the witnesses of readings that arrived. Whole signed batches are kept if they speak
// of a missing, withheld or contradicted reading, or come from the time of a danger alarm or of an alarm about
// dropped readings.
//
// Holders must prove their copies again every 8 hours by default, or every 24 days with ten years of them. A copy
// that is lost or altered is sent again, and raises a disk alarm. Rot and tampering look alike, so nobody is
// accused.
package history
