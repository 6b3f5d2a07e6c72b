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
// A backup's backup.json has its format, which is 3, and each file's SHA-256. A shard's store is the files
// shard-N/*.piece in order, each a run of keys and values after their lengths as varints. The folder plan has the
// files of the network's directory that hold no secret. The others are in secrets.tar.age, a tar archive that age has
// sealed to the recovery key. The stores hold no secret.
//
// In formats 1 and 2, plan has the secrets too. In format 1, and where format 2 kept a store from that, a store is
// Pebble's own files.
package backup
