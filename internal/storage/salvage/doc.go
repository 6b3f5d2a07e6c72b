// Package salvage brings the readings on a lost network's disks into the restored one. They are written
// to a file, which needs no key. A control process then sifts out those that prove themselves.
// Where the network's keys are lost, a Table has the sensors' readings of its backup instead.
//
// # Why a genuine reading goes to the CSV file
//
//   - Its sensor was added after the backup: The restored network gives that id out again.
//   - Its sensor is revoked, and its batch does not lead by hashes to the revocation: The sensor may have made it up
//     afterwards.
//   - It is older than the retention, or dated in the future: The network keeps no such reading.
//   - The network has another version of its slot: Two networks may have run at once.
//
// # What an import takes
//
// The file is not trusted. The control center takes a reading only if it has its
// sensor's tag, or is in a segment that the Authority signed. It seals those as late segments, and judges them for
// danger like any others. Package shard/posts does the same for instruments' readings, in batches that the Authority signed.
// Nothing else is taken, and nothing imported accuses anybody. The store of a copy is
// refused if that was restored with --practice, or later than this network.
package salvage
