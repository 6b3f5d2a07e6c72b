// Package report is what sensors say: reports, the digests that neighbours
// witness, and the receipts that come back. A report's bytes go unchanged
// from the sensor into the storage log, so this is a stored format too.
//
// # Bounds
//
// A sensor's report has bounds of its own. None rests on one clock.
//
//   - All of it: 512 bytes, in one known format, from a sensor that the roster allows in that place.
//   - Its date: An honest node logs none that is an hour ahead of both its own clock and the control center's, which
//     it is told once a fresh report has fitted that. The ledger forgets slots that are 30 days ahead of both the
//     agreed time and most of the roster's reports.
//   - Its place, and its bands': Within hearing of the log that has it.
//   - Its bands' dates: At most an hour after its own. Old ones get at most every other challenge while new readings
//     are missing.
//   - Versions of one slot: The lowest 32 in each subregion, and 32 witnesses of each.
//   - Its account of relays: 6 notes and 15 hops.
//
// # Why the bitmap of witness records is sound
//
// The XOR of a block's tags is its aggregate. The bitmap needs no table of neighbours, so movement costs it nothing.
// It is sound for three reasons:
//
//   - The carrier's tag covers the block, so a relay cannot strip or change a record.
//   - A carrier lacks the origins' keys, so it cannot change a band or invent a member without spoiling the XOR. A
//     spoiled aggregate is discarded whole: it can make a slot silent, which counts as in range, but never out of
//     range.
//   - Members ascend strictly. A claim listed twice would cancel its own tag, and the format cannot express one.
//
// A sensor cannot check a neighbour's tag, so one bad digest spoils the aggregate that takes it. The records that a
// gap can depend on therefore keep their own tags: those of alarming readings, and pleas.
//
// # Formats on the air
//
// Sizes are in bytes, and exclude the 17 of each frame's headers. The number after a field is its size. The top two
// bits of a payload give its kind.
//
//   - Beacon, 8: Kind, flags and refused repeats 1, position 3, velocity 2, load 1, fringe 1.
//   - … with a digest, 18: Period and window 1, subregion and band 1, tag 8.
//   - Report: Kind, destination and lane 1, then the encoded report and up to 15 riders. One over 115 B is split, at
//     2 more a frame, and joined again at each hop.
//   - Rider, 13: Periods since the reading before it 1, or more beyond 128; position 2, value 2, tag 8.
//   - Wagon: Kind, direction and flags, the number of the train and its next stop 3; for each of up to seven
//     digests, with its tag and stamp, 16.
//   - Notice: Kind 1, then a signed step of the network's growth, about 80. A request for one is 4.
//   - Receipts: Kind, flags and detours 1; for each of up to ten, 23 bits of the report's hash, a custody bit, and
//     the tag 8. One flag says that all of them are wait notes.
//
// An encoded report has at most 512:
//
//   - Version and flags, sensor, period, subregion, position: 11.
//   - Value, unless it only carries witness records: 2.
//   - Attempt, in a resend: 1.
//   - Earlier readings: 1, and 3 each.
//   - Witness block: About 23 for eight records as a bitmap, and 96 with their own tags.
//   - Trail: first hops that failed, and notes for the detector: 1, then up to 2 for a hop and 5 for a note.
//   - Tag: HMAC-SHA-256 of all this, cut to 64 bits: 8.
//
// # Witness records
//
// A digest is the sensor, period, band and subregion under the origin's tag. It names no witnesses. Instead it gives
// a window of time, and every hearer whose own report is due within it carries the digest. The origin knows its
// neighbours' schedules from the roster, and makes the window just long enough for witnesses of them.
package report
