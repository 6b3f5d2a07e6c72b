// Package backup saves a running network in a folder, and makes a network from one.
//
// A control process keeps every log of its shard, so one replica's store for
// each shard, with the plan and the keys, is the whole network. A store is saved
// in pieces. Those that the last backup has too are not fetched, but linked to.
//
// # What a backup may lack
//
// If subregions were unavailable or still being read, some readings may be gaps after a restore. A replica gets 8 s
// to catch up, and then the next is tried. If two control processes were out, not ready or on new disks, the latest
// actions and revisions may be missing. So may kept answers, if the replica lacks one and cannot ask every other process
// for it in that time. In both cases all its subregions count as unsure.
//
// # The stored form
//
// A backup's backup.json has its format, which is 2, and each file's SHA-256. A shard's store is the files
// shard-N/*.piece in order, each a run of keys and values after their lengths as varints. In format 1, and where a
// store was kept from that, it is Pebble's own files.
package backup
